# Secret rotation on Linux hosts

**Problem.** A guest test stopped a node 50 ms after the agent had passed a new secret to the kernel. Linux 6.12 left that controller `resetting` for good. The first response was to make the test wait for the re-authentication and to warn in the guide, which hid the fault. A node can crash at any time.

## Cause

Read in `drivers/nvme/host/`, and confirmed from the worker threads' stacks in a 6.12.124 guest, 70 s after the event:

1. Any write to `dhchap_secret` starts a re-authentication of a live controller, even if the secret is unchanged.
2. When the connection ends, `nvme_tcp_error_recovery_work` cancels the commands in flight and then waits for the re-authentication (`nvme_auth_stop`). It leaves `resetting` only afterwards.
3. Authentication commands are retryable (`nvme_auth_submit`). `nvme_fail_nonready_command` requeues a retryable command until the controller is ready, and a command that was never started has no timeout.

Each waits for the other. It reproduces at will: freeze a node, write the secret, kill the node. The window is four round trips for each queue on a healthy node, but the whole Keep Alive timeout on a silent one. The agent wrote the secret on every start, so each restart of the agent opened it.

## Options

| Option | Result |
|---|---|
| The target finishes re-authentications before it stops | Does nothing for a crash or a partition. Not built |
| `reset_controller` or `fast_io_fail_tmo` | From the source: a reset is refused in `resetting`, and the fail-fast timer starts only in `connecting` |
| Write the secret only while the controller is not live | No re-authentication at all, but the agent would race each reconnect, and 6.12 deletes a controller whose secret is refused. Not built |
| Write only a secret that differs, and to a live controller only after its node has answered a probe | Chosen. Leaves the milliseconds of the exchange itself, at a rotation only |
| Delete a controller that stays `resetting`, and connect again | Chosen. The state `deleting` fails the requeued command. The deletion took 64 ms, and the agent had reconnected 0.4 s after it |

The deletion follows the rule for unlisted nodes: never a namespace's last live path. A hung controller with a single-replica volume therefore stays, and that volume's I/O waits. A second controller cannot take its place first, because a node has one controller ID and the kernel refuses a duplicate. Draining the node gives the volume a new path, on which its I/O resumes.

## A refused re-authentication

The target closed a working queue 2 s after a failed re-authentication. The kernel then reconnects with the same secret, is refused and deletes the controller, so one wrong secret file would delete every device of the host. The closure protected nothing, since a host keeps its connections by not authenticating again. A working queue now reports the failure and stays open. A new queue is still closed.
