# Fuzzing the parsers

**Problem.** Only the NVMe and replication codecs and the log had mutation tests. Nearly every other format has a checksum, so
flipped bytes never reach its parser.

| Option | Result |
|---|---|
| cargo-fuzz | Rejected without a trial: it needs a nightly compiler, and most parsers are private |
| Generators for each type | Rejected: a second definition of each schema, which a new field would not update |
| Mutating fields without knowing the schema | Chosen. Tests recompute the checksum. Each accepted input is encoded again and joins the corpus, so an empty message grows to reach its fields |

The property is that a parser rejects an input or returns a value that survives another encoding. The first run found three
overflows behind valid checksums: a reversed address range in the log, an extent index in the catalog, and the highest sequence number in the store's head.
Each is an error now. A run of 21.9 million cases in the 20 tests then found nothing. The test does not open a whole store from a catalog whose entries contradict each other.

Thirteen more tests cover the host agent (netlink replies, routes, sysfs, endpoints, identity files) and Kubernetes (StorageClass parameters,
capacity ranges, capabilities, handles, token reviews, host requests, admission reviews). About 10 million cases found one panic: the negation of
the lowest netlink error number, which no kernel sends. 1856ff7 fixes it. The operator's settings file and the publish context, which serde alone
parses, are not fuzzed. Several other formats had gained fields by fd26322, where 23 tests passed with 20 times their usual cases.
