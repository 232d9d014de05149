# The history checker

**Problem.** Every benchmark must check every answer, at up to 2 million IOPS and for an hour. Storing the history and searching for a linearization afterwards needs memory in proportion to the run, and the general search is exponential.

| Option | Verdict |
|---|---|
| Never overlap requests on a block, and compare with the last write | Cheap, but it removes the races that switchovers get wrong, and it cannot be open-loop |
| "A read returns a write that was not superseded when it began" (a regular register) | Misses a read that goes back to an older value while a write is in flight, which is what reading an uncommitted entry looks like |
| A search over orders | Exact, but offline and unbounded. Used only as the oracle in tests |
| Unique values, so that each write and its reads form one interval pair (Gibbons and Korach) | Exact, and a violation can only appear when a read completes, so it runs online. **Chosen** |

A block keeps versions only while requests are in flight on it or a write's outcome is unknown. Otherwise it is 8 bytes. On 50,000 random histories of 9 requests, with unanswered writes, the verdict equals that of the exhaustive search.

**Zeros are not unique.** Deallocation and never-written blocks all read the same. A read of zeros constrains later reads only if exactly one zeroing can explain it. That can miss a violation among concurrent zeroings of one block, and can never report a false one (50,000 more histories).

**Blocks.** A CRC over the payload would cost a pass to generate and a pass to verify, and would not say whose block a wrong one is. The payload is a fixed table XORed with a hash of (volume, block, write), so verification regenerates it. The cost is that blocks would deduplicate or delta-compress against each other; the data path does neither.

Cost on one core of an AMD EPYC, with other jobs running (`cargo run --release -p voldrain-history --example throughput`): 92 ns to generate 4 KiB, 135 ns to verify it, and 509 ns a request for the checker over 4 million blocks. That is 1.4 million requests a second a core, and each load worker has its own checker.

**Proof that it can fail.** Its tests produce each kind of violation by hand. The simulator removes each safeguard of the replication engine in turn and expects a violation.
