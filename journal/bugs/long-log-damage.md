# Over 7 MiB of damage passed as the end of the log

**Found** by a model that read the code, and reproduced on the simulated disk. The replica lost acknowledged writes without a mark, and the frames behind the damage stayed for a later replay to find.

**Cause.** The search for the next frame ended 7 MiB after the last one.

**Fix.** After a crash it covers both files. A failed read-ahead is not repeated for each of its blocks.

**Cost.** A start after a crash reads up to `max_log_size` for each store, instead of the used part and 14 MiB.

**Test.** `frames_after_a_long_damaged_range_of_the_log_are_found`.
