# A node kept all its repairs in memory

**Found by** a model that tested the core part: `core2-repairs-fill-memory`. Repairing 600 MiB on a slow disk took 1.2 GiB.

**Cause.** Every repair was urgent, because a read might wait for it, so it was installed at the speed of the network.

**Fix.** A disk has at most 8 repairs that are not durable. Blocks for which a read waits are exempt, and are moved to the front of the queue.

**Wrong guess.** That the blocks of a page for which writeback waits can be exempt too. They cannot enter the log until that checkpoint ends, and the script still peaked at 404 MiB. Writeback now [defers](unreadable-page-fails-store.md) the page's changes while repairs arrive.

**Tests.** `repairs_wait_for_a_slow_disk_unless_a_read_waits_for_them`, `repair_of_an_unreadable_page_spans_checkpoints`.
