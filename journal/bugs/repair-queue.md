# A queued repair blocked other repairs, and lifted the limits of a catch-up

**Found by** a model that rechecked the repairs: `recheck2-waiting-repair-blocks-other-repairs` and `recheck2-queued-repair-fills-memory`. A read hung beside an intact copy, and a node buffered 600 MiB.

**Cause.** A repair that waited for an absent member stayed first in the queue. Every copy of a volume with a queued repair counted as urgent.

**Fix.** A waiting block goes last. Only a repair's own copy is urgent.

**Cost.** None.

**Tests.** The last two in `crates/replication/tests/replicators/corrupt_blocks.rs`.
