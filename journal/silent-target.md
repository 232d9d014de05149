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

## Pauses of Linux guests in releases 0.1.0 and 0.2.0

fio, 4 KiB random direct writes, in a guest with 2 emulated CPUs; three replicas on tmpfs (no sync latency); release build of 2edb926; the guest and the cluster on 8 cores of one 32-core AMD EPYC virtual machine. Each control window has the length of the window before it and no event. Values are in ms: the range of the medians of three runs / the worst window of all.

| Longest gap between completions | Windows a run | 6.1 | 6.1 control | 6.12 | 6.12 control |
|---|---|---|---|---|---|
| Switchover, queue depth 1 | 12 | 7 to 22 / 74 | 3 to 14 / 21 | 6 to 27 / 35 | 4 to 12 / 23 |
| Switchover, queue depth 16 | 12 | 8 to 24 / 39 | 4 to 18 / 29 | 6 to 27 / 38 | 3 to 23 / 32 |
| Drain of 1 of 5 nodes, 150 volumes on the host, queue depth 16 over all | 5 | 8 to 48 / 55 | 5 to 27 / 51 | 12 to 45 / 72 | 6 to 25 / 30 |
| The same, longest latency of any volume | 5 | 35 to 129 / 169 | 23 to 74 / 86 | 57 to 110 / 308 | 40 to 63 / 539 |

The machine was busy with other work (load average 112 to 124 at the start of each run), which for about two thirds of the time slowed the guest up to fourfold and raised the controls and the events alike. The low ends are from the quieter periods, in which a switchover added 2 to 5 ms to the control's median. Emulation inflates the kernel's share too.

A failed target, in the same setting but on ext4 with a test build of 0.2.0, at a load average of 42 to 140 on all 32 cores. A run has three failures of each kind. Values are in ms, as above; for the idle volume they are the range of all trials.

| Longest gap between completions | 6.1, agent | 6.12, agent | 6.1, nvme-cli alone | 6.12, nvme-cli alone |
|---|---|---|---|---|
| Runs | 4 | 4 | 3 | 3 |
| Killed target, queue depth 1 | 96 to 180 / 244 | 145 to 240 / 272 | 113 to 165 / 178 | 123 to 135 / 179 |
| Silent target (SIGSTOP), queue depth 1 | 1,429 to 1,691 / 1,717 | 1,449 to 1,630 / 1,753 | 13,002 to 13,176 / 13,900 | 7,809 to 8,178 / 8,795 |
| Silent target of an idle volume, until one write has ended | 1,438 to 1,632 | 1,425 to 1,713 | 10,433 to 11,350 | 5,339 to 6,969 |
