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

The deletion follows the rule for unlisted nodes: never a namespace's last live path. If the hung controller has one, the agent [connects a second one first](bugs/linux-host-limits.md).

## A refused re-authentication

The target closed a working queue 2 s after a failed re-authentication. The kernel then reconnects with the same secret, is refused and deletes the controller, so one wrong secret file would delete every device of the host. The closure protected nothing, since a host keeps its connections by not authenticating again. A working queue now reports the failure and stays open. A new queue is still closed.

## Access that outlived a secret, and devices that did not

**Problem.** An association kept writing after the host's first secret was set, and after its secret was replaced. Ending it is easy, but in 6.12.124 `nvmf_should_reconnect` deletes the controller after a failure message (`-EKEYREJECTED`), after a status with Do Not Retry, and when authentication is required of a controller without a key (`-ENOKEY`). The last controller takes the device with it.

| Question | Option | Result |
|---|---|---|
| When is the previous secret dropped? | After a grace period | Rejected: a failure on a timer, for a host that is switched off |
| | At the first use of the new one | Rejected: the agent passes the secret to one controller after another, and ending an association during its re-authentication hangs it (above) |
| | When one association uses the new one and none the previous | Chosen. Nodes report fingerprints, so a late report cannot end the next rotation. A thief who holds a connection keeps the rotation open, which `status` shows and `--revoke-previous` ends |
| How is a wrong secret refused? | A failure message, as the specification says | Deletes the devices after a revocation, or with a controller that was reconnecting while the rotation ended |
| | Close the connection | From the source: a connecting controller then waits for the 60 s admin timeout |
| | A retryable status, only for secrets that were once valid | Needs revoked secrets in the store, and leaves a mistyped secret fatal |
| | A retryable status for every wrong secret | Chosen. `nvme_queue_auth_work` returns the status as it is, and the kernel keeps reconnecting |
| How does a connected host get its first secret? | Write it to sysfs | Wrong guess, and what the agent used to try: `dhchap_secret_store` refuses a controller that was created without one |
| | Refuse the command while the host is connected | Rejected: the connection may be the intruder's |
| | The host first: the agent replaces its controllers one at a time | Chosen. A node that requires no secret asks for none. In the other order only the agent's [placeholder](bugs/linux-host-limits.md) saves the devices: a target cannot learn whether the host has a key without requiring it |
