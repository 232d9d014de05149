# The catalog found no space on a full disk

**Found** by a model that tested the known part: `known/k19-fragmented-discard-on-full-disk` and `known/k19-full-disk-and-missing-catalog`.

**Cause.** A checkpoint listed each freed range, which could exceed the catalog's reserve, and only that checkpoint could free space. At a start, a catalog write without space failed the store for good.

**Fix.**

- An extent with five or more freed ranges is written as a bitmap, in an entry that every release reads. A frame so takes about 50 bytes for each MiB instead of up to 1,300, and the reserve grows with the store to cover that.
- A start repeats such a write in the background, and later frames wait for it.
- While a frame waits for space, the store returns one MiB of its headroom every 250 ms.

**Cost.** The four catalog files of a store above 16 GiB reserve 0.1% of its size.

**Tests.** `discard_whose_blocks_do_not_merge_fits_in_the_catalog_of_a_full_disk`, `store_without_a_catalog_file_starts_on_a_full_disk_and_rewrites_it_later` and `catalog_that_finds_the_disk_full_gets_space_from_the_headroom`.
