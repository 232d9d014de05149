# Local clusters

**Problem.** Tests, benchmarks and the demo start many clusters at once, with up to 1,000 processes each.
Daemons are killed and restarted on the same ports, by other processes than their creator.

## Ports

| Option | Verdict |
|---|---|
| Bind port 0, close it, pass the number on | The port is in the ephemeral range, so any outbound connection can take it while the daemon is down |
| A random range and a bind probe | A stopped daemon's ports look free to the next cluster |
| One loopback address for each cluster | No races, but virtual machines and scripts expect 127.0.0.1 |
| A lock inherited by the daemons | Lost when a test kills the whole cluster |
| A per-user registry of ranges below 32768, each valid while a file in its cluster's directory exists | Chosen. Deleting the directory frees the range, so a crashed test needs no cleanup step |

The probe binds without listening. A test process forks from many threads, each child holds a copy of every
socket until its exec, and a listening copy would make the daemon's own bind fail.

## Processes

A pid file alone can name an unrelated process. The record adds the boot id and the start time, and signals
go through a pidfd that is opened before the comparison. The pidfd also gives the exact moment at which the
last thread has exited. `/proc/PID/stat` shows a zombie earlier, while other threads may still hold the
listening sockets.

`down` uses SIGKILL. SIGTERM asks for a drain, and with every node draining none has a destination.

## Start-up time

Nodes start only after the leader answers, so none is in reconnection backoff. `cluster up` took 0.11 s for 3
nodes, 1.7 s for 300 and 6.0 s for 1,000, and `down --remove` 1.8 s for 1,000. These are single runs on tmpfs
with 32 cores, while other work kept the load average near 190.

## The rollout command

| Option | Verdict |
|---|---|
| Substitute the quoted name into the text | Correct only outside quotes, and the name is still shell text |
| Split into arguments and use no shell | Loses `&&` and redirections, which nearly every real command uses |
| Replace `{node}` by a reference to an environment variable, quoted to suit its context | Chosen. A mistake in the quote tracking can split a word but cannot execute the name |

## Manifests

The YAML parser's default budget of nodes refused a manifest of 150,000 volumes, which a test found. The budget
is off, and alias expansion keeps its own bound.
