# A lost packet costs milliseconds

**Problem.** With 0.1% loss, the worst pause was 223 to 243 ms. A lost segment with nothing behind it waits for the retransmission timeout (RTO), whose minimum is 200 ms.

| Option | Prototype's worst pause | Verdict |
|---|---|---|
| `TCP_RTO_MIN_US`, at both ends | 52 ms; 221 ms on the nodes alone | Chosen from Linux 6.15. It needs no privilege and touches nothing else |
| The sysctl `tcp_rto_min_us` | 31 ms | Rejected: it changes every connection of the machine, and needs 6.11 |
| A route with `rto_min 5ms` | 55 and 60 ms; 21 and 49 ms with `quickack 1` | Chosen for kernel sockets and older kernels |
| A follow-up segment after 3 ms | 221 ms on replication links alone | Rejected: a stock host sends none |
| A BPF sockops program | Not tried | It would change no route, but needs cgroup v2, `CAP_BPF` and hand-written bytecode |

**Who adds routes.** Nodes and controllers run without capabilities and face the network, so they did not get `CAP_NET_ADMIN`. A separate unit has it, and learns the peers from the socket table. It needs no configuration and no protocol, and established connections take a new route's metrics within a few round trips.

**Which routes.** A table of our own with a rule by port would spare other traffic, but would interact with the operator's rules. A host route in the main table is simpler, if it is an exact copy of the route that it shadows. `ip route get` was rejected as its source: it returns one next hop of a multipath route, and our own copy once that exists. So the longest prefix is found in a dump. No copy is made for a local address, an address with its own route, or on a machine with a `suppress_prefixlength` rule, where a host route would bypass a VPN.

**Cost.** A peer without the low RTO may delay an acknowledgement for 40 ms, so the last segment of a burst towards it can be sent twice (reasoned). That holds for stock hosts, and for old nodes during an upgrade.

**Not covered.** The handshake's 1 s timeout, since paths are connected before they are needed. etcd's own sockets from 6.15, unless `peer-routes --always` runs there. Storage pods on kernels before 6.15.

**Linear timeouts.** At 75,000 IOPS, 0.1% loss still cost 73 and 102 ms, with controls of 26 and 42. At that rate some segment is lost twice, and the timeout doubles. From Linux 6.15 sockets therefore set `TCP_THIN_LINEAR_TIMEOUTS`. Some older kernels ignore the minimum RTO in that mode. A link counts seven linear timeouts as three. One comparison on a busy machine was inconclusive: 32 ms (control 23) with it, and 88 (71) without.

The later [runs at 77,000 IOPS](backlog-and-noise.md#on-one-machine) took 98 to 467 ms, so no gain is shown.
