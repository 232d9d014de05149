# One verdict for a degraded node

**Problem.** Each volume judged its members alone. A disk at 200 IOPS held requests for 8 to 19 s and was never named,
because some of its writes were fast. A lossy node made progress, so nothing reacted.

| Question | Choice | Rejected (by reasoning) |
|---|---|---|
| Disk measure | Share of time with a late host request | Mean latency: a rate-limited disk has many fast requests |
| Loss | `TCP_INFO` for each peer, less duplicates | A count for each node: it blames the sender for inbound loss |
| CPU | Round trips that peers measure | The node's own scheduler statistics: they miss network delay |
| Load or fault | Work against the usual and the median rate | A fixed throughput: it depends on the hardware |
| Probe | Syncing replicas that get real writes and are not awaited | Expiry: hosts feel every readmission |

**Results** are from the simulator only (`gray_failures.rs`: 8 nodes, 800 requests a second, two seeds, alone and with
a node retired). The tests require no request over 750 ms before the verdict, and none over 50 ms in the following 30 s.
The thresholds were not tuned on real machines, and the cost of the samples was not measured.

## Wrong guesses

- That a barrier after each reply would probe a node short of CPU. It passed its probe: such barriers arrive while it
  runs. Degraded peers now get one every 20 ms.
- That one rebuild at a time always ends. A volume on two degraded nodes kept the first node's replica until the
  second was rebuilt, which waited for the first.

## Not built

Faster detection of a power loss or a cut link, timeouts that follow a link's delay, and the resignation of a degraded
leader. The per-volume `Slow` report remains, for nodes beyond the cap and for too little traffic to compare. A disk that
is slow only for reads passes its probe.
