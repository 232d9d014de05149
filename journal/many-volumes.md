# Many volumes on one host

**Problem.** The node plugin advertised 16,384 volumes for a machine, and had been timed with 330 raw block volumes. Linux had been tried with 150.
Every figure here is one run on three cores of a busy Xeon machine.

## The node plugin

The real plugin and a real cluster of 12 nodes ran beside a mock kubelet, which sent all calls at once. sysfs was a tree on tmpfs, and each volume's device was a loop device of 8 MiB,
so `blkid`, `mkfs.ext4` and `mount` were real. The plugin was a debug build.

| Volumes | 128 | 256 | 512 | 1,024 | 2,048 |
|---|---|---|---|---|---|
| Staging all, s | 1.9 | 3.3 | 7.7 | 15.0 | 32.5 |
| Its CPU for each volume, ms: the plugin | 8.1 | 8.3 | 9.4 | 9.3 | 10.3 |
| The same: its child processes | 9.4 | 9.8 | 11.4 | 13.5 | 18.3 |
| Publishing all, s | 0.2 | 0.5 | 0.8 | 1.9 | 3.5 |
| Idle, % of a core | 1.5 | 2.3 | 4.1 | 7.9 | 14.5 |
| Peak memory, MB | 294 | 1,348 | 3,104 | 3,949 | 4,749 |

The plugin's time is linear. That of its children rises with the machine's mounts and devices, for a reason that was not examined. **The memory was the fault:** up to 512 threads each read 10 MiB to prove that a
volume is empty, in a pod that requests 32 MiB. With eight calls at a time, 1,024 volumes took 367 MB and 17.8 s. With reads of 256 KiB too, they took 73 MB and 16.7 s. A plain semaphore was rejected, because eight volumes whose I/O waits
would block all others. A call gives up its permit after 2 s instead.

A `ReadWriteOncePod` volume or a read-only raw block volume still reads all of the machine's mounts when it is published. That was not timed.

## Linux

The guest test `host_with_many_volumes_is_measured` gives every volume a path on each of three nodes, which is the worst case for the ANA log. The guests are emulated, so only ratios count.

| Linux 6.12 | All devices, s | Longest gap in a drain, ms | Longest gap after it, ms |
|---|---|---|---|
| 256 volumes, a group each | 14 | 70 | 19 |
| 1,024 volumes, a group each | 77 | 277 | 143 |
| 2,048 volumes, a group each | 175 | 1,012 | 4,923 |
| 2,048 volumes, one group for each state | 146 | 70 | 56 |

Shared groups have a race: Linux gives a new path the state of the group that Identify named, even if a later log has moved the namespace. So a group each stays up to 1,024 namespaces,
and above that another notice follows the latest addition.

**Linux 6.1 did not finish its scan of 1,100 volumes in 10 minutes.** A node raised an ANA notice for each namespace that the host identified, and 6.1 scans one namespace at a time, so it read the whole log each time.
Above 128 namespaces, the notice now waits until the scan is complete or has paused.

| Linux 6.1, 400 volumes | All devices, s |
|---|---|
| A notice for each namespace | 103 |
| One notice for the scan | 47 |
| That, and an agent that does not look for former attachments while paths appear | 38 |

With one notice, 6.1 had all of 1,024 devices after 94 s, and 6.12 all of 1,100 after 47 s. On 6.1, I/O still stopped for up to 1.5 s around a drain, where 6.12 with shared groups stopped for 0.1 s.
Sharing groups from 256 namespaces on may cure that, and was not tried.

The agent's change was not kept. One run does not justify a delay in finding a former attachment.

## The limit

The plugin advertises 1,024. Beyond a few thousand volumes the agent's scan of sysfs, once a second, takes a large part of a core, and each volume takes 170 to 350 KiB of the host's memory.
The NVMe limit of 16,384 stays, for programs that use the client library.
