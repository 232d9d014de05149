# Open: a misplaced block passes the CRC-32C of 0.2.0

**Found** by a model that read the code, and reproduced on the simulated disk.

**Cause.** All blocks that end with their own CRC-32C have the same CRC-32C. If 0.2.0 stored one, and the disk later returns another such block in its place, the checksum passes. A block that a later release has written has XXH3, and is not affected.

**Why no reader can fix it.** The stored 32 bits are the same for both blocks, and the leaf has nothing else about the contents. Refusing CRC-32C would make every such intact block corrupt. Computing XXH3 from what the disk returns now would certify a block that is already wrong. Only another replica can tell, and `verify` compares XXH3 of the data.

**Not built.** A `verify` that rewrites these checksums once the replicas agree would end the exposure for later faults.

**Test.** `misplaced_block_with_its_own_checksum_is_corrupt_if_release_0_2_0_wrote_the_original`, which is expected to fail.

**The argument does not hold.** Another model checked it, and showed the bug on the real programs with a fault after the upgrade
(`recheck2/k9-fault-after-upgrade-returns-wrong-block`). It covers only a single replica that was wrong before its first XXH3.
A fix remains to be built: store the XXH3 of a block that matches only the CRC, best after `verify` has found the replicas equal,
and until then compare such a block with another replica before returning it.
