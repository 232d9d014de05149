# A read of a block that was corrupt everywhere hung beside a stale replica

**Found by** a model that tested the public part: `public/corrupt-read-hangs`. It got no answer in 35 s. A model that tested the core found the same hang for a block that only the stale replicas or the delta had intact: `core-one-corrupt-block-hangs-in-wave`.

**Cause.** A repair asked for the contents at the target's position, which a stale replica refuses, and gave up only after every full member had reported the block corrupt.

**Fix.** A member that is not in sync is asked for the write with the corrupt block's stamp. It returns that write, or reports it corrupt or lacking. So a stale replica or a delta now also supplies the last intact copy.

**Cost.** The read waits for an absent delta that could hold the write. It still waits for a stale replica if no in-sync one has the stamp.

**Tests.** The three tests with a stale member in `crates/replication/tests/replicators/corrupt_blocks.rs`.
