# Kubernetes

**Problem.** `kubectl drain` skips the pods of a DaemonSet, so it returned with the storage node still serving. In a
trial with a throw-away driver, a power-off after it paused a pod for 6 to 7 s.

## Releasing a node without a race

The trial's guard used one drain label, `kubernetes`, and removed it when it saw the node uncordoned. On paper that has
a race: the operator reads "uncordoned", a second `kubectl drain` finds the node still retired and returns, and the
operator then removes the label from a machine that is being powered off. Tools that drain again at once hit exactly
that order.

| Option | Outcome |
|---|---|
| A mutex around the webhook and the release | Correct in one process only. A replaced operator that still runs breaks it. Rejected |
| Leader election | A lease does not fence a request that is already on its way. Rejected |
| A label for each guard pod. A label is removed only once a newer guard runs and the node is then read as uncordoned | **Chosen.** A later drain meets the newer guard and adds another label, so no lock is needed |

A guard's name is derived from the node and its labels, so a lagging cache repeats a creation instead of adding a pod.
The budget asks for two pods of a selector that matches one. With `minAvailable: 1` two guards could not overlap.

## Credentials

| Option | Outcome |
|---|---|
| Helm's `genCA` | One Secret for a whole DaemonSet, so every node could act as every other. Rejected |
| cert-manager's CSI driver | Another product to install. Rejected |
| CertificateSigningRequests | They carry the node's name and need no server, but cannot deliver a host's secret. Not built |
| A pod-bound token, reviewed by the operator, whose HTTPS server the webhook needs anyway | **Chosen**, for certificates and host secrets |

An NQN holds the node's name, which the API server vouches for, and a random identifier that the machine keeps. The
name stops one machine from setting another's secret, and the identifier separates a replaced machine from its successor.

## Smaller decisions

| Decision | Reason |
|---|---|
| A binary of its own | `kube` and `tonic` stay out of the daemons, which need no Kubernetes |
| The plugin registers itself with the kubelet | One sidecar less on every node |
| `NAME=UUID` wherever the API takes a volume's name | A separate check and call would race with a reused name |
| Stale paths are cured by asking the operator | A publish context is as old as its attachment, and every replica may have moved since |
| The single controller's pod has `nodeName` and tolerates everything | Evicted from a cordoned node, it would stay pending, and that node's drain would wait for it for ever |
| A node's configuration is a pod annotation | A changed ConfigMap would reach pods ahead of the rollout, and a renamed one would be gone when an old pod restarts |
| The operator runs `voldrain rollout run` | The claim, the retries and the gate exist once |
| The first MiB is read before blkid decides | blkid reports an unreadable device like an empty one, which would be formatted |

## Machines that are deleted, and a lost store

| Problem | Options | Choice |
|---|---|---|
| Karpenter skipped the guard, because it skips a pod that a Node owns or that tolerates its taint | Own the guard by the Node's CSINode, the operator's Deployment, or a ServiceAccount | The ServiceAccount. It needs one lookup, outlives a deleted operator, and an uninstallation removes the guards |
| Autoscalers evict DaemonSet pods, the storage pod included | Tolerations and annotations for each tool; a budget for all | Both. The budget covers tools that we do not know |
| An empty store knows no node, so every drain passed | Trust the controller's lost-store warning; refuse any unknown storage node | Refuse. The warning appears only after a node has connected. A node that never joined now needs its label removed |
| No standby without the user's etcd | One StatefulSet for all members; one for each | One for each, because a member's data is on one machine and ordinals cannot be pinned. A member has no `nodeName`, so that it stays pending on a cordoned node and the budget keeps the quorum |
| etcd admits every certificate of its CA | The operator's CA with a name check; a CA of its own from Helm | Its own. All members and controllers have the same rights, so one certificate is enough |

A wrong guess: a failed `pre-delete` hook was expected to leave the release as it was. Helm 4.2 leaves it `uninstalling`,
and refuses upgrades until a rollback.

A fenced node that got its volume back had no usable device in one of two runs. The new attachment has a new NSID and the old
UUID, and Linux ignores it on each controller that scans while another still has the old NSID. Reusing the NSID was rejected,
because the fenced host's queued writes would then land. The agent now rescans when an NSID has left the last controller.

## The registration socket

The kubelet sends the socket's percent-encoded path as `:authority`, which the `http` crate refuses.

| Option | Outcome |
|---|---|
| The upstream registrar | Works, but adds a container to every node, and CI has no image of it |
| Rewrite the HEADERS frames before tonic reads them | Release 0.2.0: 50 lines of HTTP/2 and an HPACK library |
| An `@` in the socket's name | **Chosen.** grpc-go does not escape it, and what precedes it is userinfo, in which percent-encoding is valid |

The kubelet deregisters a driver by name when any of its sockets disappears. So the plugin removes the socket of 0.2.0
and waits 5 s before it registers, and removes its own at exit for the sake of a rollback.

## A sidecar that had nothing to do

`peer-routes` exits with success on Linux 6.15 and later, which suits systemd. As a sidecar it was restarted for ever. No
storage pod became ready, and one of three new ones did not start in 5 minutes, because the kubelet did not see the sidecar running. The rig
had asked only voldrain whether its nodes were online, and passed until a rollout met that race. The container now runs
with `--always`, beside the node instead of before it, and the rig checks readiness and restart counts.

## Three controllers

The rig first had no DNS, so even with etcd it ran one controller on a machine that stayed up. With CoreDNS and three
controllers on the storage machines, `helm upgrade` restarted no storage pod while one machine was down: a rollout
spares the other machines of the control plane. `--no-health-gate` would also have dropped the checks of latency and
redundancy. Deleting a storage pod stops no controller, and the operator now says so with `--daemon-only`.

## Gaps on an overloaded machine

The goal is a longest gap within twice the control's. Release 0.2.0 met it with 0.11 and 0.12 s against 0.16 and 0.11 s.
At a load average of 65 to 330 on 32 cores, the eight runs of 0.3.0 gave:

| Rig | Patching | Control |
|---|---|---|
| etcd, three rigs at once | 1.21 s | 5.91 s, which failed the scenario |
| etcd | 1.63 s | 0.67 s |
| Embedded store | 2.77 s | 0.77 s |
| etcd, at nice -10 | 1.11 s | 0.53 s |
| Embedded store, at nice -10 | 1.06, 0.80, 1.22, 0.38 s | 0.43, 0.31, 0.27, 0.35 s |

A first upgrade from 0.2.0 failed in its control too, with 5.36 s. pgbench reached a third of its rate or less, and the
kubelet and containerd used more of a guest than PostgreSQL. The rig therefore now prints voldrain's own longest wait.
With etcd no request waited 100 ms. With the embedded store each run had 13 to 15 writes that waited for the guest,
for up to 0.3 to 1.2 s, and no control had them. They may be the writeback of pgbench's new tables, which always falls in
the first run. That was not confirmed. Only the last run, on the least loaded machine, met the goal beside a usable control.

## A rebalance before the node had returned

`patching` once ended with 6, 6, 0 and 0 targets. Kubernetes had uncordoned two machines up to 46 s before their storage
nodes started, and the operator rebalanced once, when the last drain label went. Waiting for every node would let a dead
one prevent all rebalancing. The operator now remembers the drained nodes, and rebalances again when one of them returns.
