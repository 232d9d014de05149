# A reinstalled `data_dir` could not use the node's other disks

**Found** by a model that read the code, and reproduced on the real programs.

**Cause.** The default of `shards` follows the current cores and limits. If it had changed, the empty `data_dir` was formatted with it, and every other disk was refused for its count.

**Fix.** Without the setting, an empty `data_dir` takes the count of the first other disk of that node which answers within 5 s.

**Test.** `replaced_data_directory_takes_its_shard_count_from_the_other_disks`.
