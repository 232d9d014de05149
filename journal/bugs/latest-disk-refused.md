# The latest disk is refused after an image has started

**Found by** a model that rechecked the [fix for images](disk-images.md): `recheck1-latest-disk-refused-after-image`. A single-replica volume waited on an image, and the node was then refused on its latest disk.

**Cause.** The image's start commits a new token, so the original counts as a clone. `replace node` cannot tell that it is the later one, and demands `--accept-data-loss`.

The first change only advised `--accept-data-loss` as lossless. A model that tested the core then found `core2-lossless-advice-loses-other-volume`: that reverted another volume, which had served from the image.

**Fix.** A node reports the [store positions](disk-images.md) that its disk lacks. Plain `replace node` and `replace disk` then accept a clone of that disk, unless a replica on the image has been complete since and has no other copy. The clone is checked against the same positions, so a second image waits too. The option is no longer called lossless.

Only the process that found the image knew those positions, and only the leader that heard it knew that the replica had not served. So a second start or an election
needed the option again. The node's record now keeps the positions while a replica is incomplete, and a single-replica volume's record names the epoch in which it could not serve.

A model that rechecked this found that a restart onto the latest additional disk ended that epoch (`recheck14-latest-additional-disk-refused-after-restart`). The note now lasts until a salvage, or until the member is complete.

**Still open.** After an election, a replicated volume whose members were all images needs the option for the first latest disk. Such a member can catch up and serve
without a commit, so no record can prove that it has not.

**Tests.** `latest_*` and `second_image_*` in the simulator's `images.rs`.
