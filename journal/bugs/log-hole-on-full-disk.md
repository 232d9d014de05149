# A damaged log on a full disk failed the store

**Found** by a model that read the code, and reproduced on the simulated disk. It takes a catalog that must grow too.

**Cause.** A hole needs a checkpoint before the store starts. Its frame found the disk full and got extents from the headroom, but the retry waited for a timer that does not run during the start.

**Fix.** The start repeats such frames at once.

**Test.** `store_with_a_hole_in_its_log_starts_on_a_full_disk`.
