# The latest disk is refused after an image has started

**Found by** a model that rechecked the [fix for images](bug-disk-images.md): `recheck1-latest-disk-refused-after-image`. A single-replica volume waited on an image, and the node was then refused on its latest disk.

**Cause.** The image's start commits a new token, so the original counts as a clone. `replace node` cannot tell that it is the later one, and demands `--accept-data-loss`.

**Still open,** for lack of time. Only the advice was corrected. The fix to try: while a volume on the recorded disk is behind `min_position`, let plain `replace node` and `replace disk` accept a clone of that disk, and keep `min_position` to check it.

**Tests.** `latest_disk_is_accepted_without_data_loss_after_an_image` in the simulator is expected to fail. `latest_disk_that_is_accepted_with_data_loss_after_an_image_has_every_write` shows that the option loses nothing.
