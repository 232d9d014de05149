# A silent target, as Linux sees it

**Problem.** When a target's node went silent, the failover took 1.5 s, but fio in a guest paused for 12 s on Linux 6.1 and 7 s on 6.12. One kill in nine
took 6 s on 6.1. The kernel retries a dispatched command only after a socket error or a timeout. Debian's 6.1 also sends Keep Alive
synchronously, and its error recovery waits for one that is in flight.

All figures are from guests with 2 emulated CPUs on a machine with a load average of 25 to 140, with the target frozen by SIGSTOP.

## Options

The first table is from trials with a script in the guest against 8422b84. Seconds, with the number of trials.

| Method | 6.1 | 6.12 |
|---|---|---|
| Default | 10.9 to 12.4 (2) | 7.6 to 8.3 (2) |
| `keep_alive_tmo=1`, which also resets a controller on any stall of 1 s | 2.3 to 3.6 (6) | 1.4 to 2.8 (6) |
| Controller reset through sysfs, which leaves it `resetting` | 1.6 to 7.3 (5) | up to 1.8 (5) |
| `SOCK_DESTROY` on the path's sockets | 1.6 to 7.7 (12) | 1.6 to 3.1 (12) |
| The same with traffic-based Keep Alive and `keep_alive_tmo=10` | 1.5 to 1.8 (10) | 1.5 to 1.8 (8) |

The last was built. That script aborted the older of two paths that had both been optimized for 100 ms. The agent instead sends Keep Alives of its own, for three reasons.

- They say which of two optimized paths is dead, with no history, so also after a restart of the agent.
- Without them the agent would have to read every path's ANA state every few milliseconds. Now it reads them only while a node is silent.
- They are traffic. With traffic-based Keep Alive the kernel checks every quarter of the timeout, and sends none if a command has completed. So even on an idle path its
  first one comes 2 s or more after the node's last moment, which is after the abort. At an interval of 1 s that margin would be 1.5 s, too little.

They cost each node two admin commands a second for each host that it serves.

## What each part gains

Milliseconds, the worst of the trials in parentheses.

| | 6.1 busy | 6.1 idle | 6.12 busy | 6.12 idle |
|---|---|---|---|---|
| Before | 12,691 (9) | | 8,337 (9) | |
| Traffic-based Keep Alive alone, with nvme-cli's 5 s | 13,900 (9) | 11,350 (9) | 8,795 (9) | 6,969 (9) |
| The agent's abort alone | 1,533 (3) | 10,923 (3) | 1,612 (3) | 1,549 (3) |
| Both | 1,717 (12) | 1,632 (12) | 1,753 (12) | 1,713 (12) |

With both, the worst of 12 kills was 244 ms on 6.1 and 272 ms on 6.12, against 188 and 317 ms in 9 kills before, when none met a Keep Alive in flight. The agent's trigger never fired in the guest tests' moves and drains.

**What it costs.** A host without the agent waits 1 to 2 s longer on a busy path, because the kernel first lets a check pass without traffic. With the agent's
timeout of 10 s and no running agent, the kernel's timers give twice the old pause. `keep_alive_tmo=0` would remove the kernel's Keep Alive altogether, but then
an idle standby path never notices that its node has rebooted. Not tried.

**What remains.** Nearly all of the 1.6 s is the controller's heartbeat timeout. If a failover takes more than 2 s, 6.1 may have a Keep Alive in flight, and then waits
its 10 s. Aborting every node that is silent for 2 s would prevent that, but would make all its hosts reconnect to a node that is merely overloaded.
