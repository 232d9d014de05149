# Shutdown order under systemd

**Problem.** A plain `reboot` should retire the node's replicas before the network goes away, also when the
leading controller and an etcd member run on the same machine.

| Option | Verdict |
|---|---|
| `ExecStop=voldrain drain --retire` | Puts admin credentials on every node, and leaves a label that something must remove |
| A logind inhibitor | Needs D-Bus, and its delay is limited to 5 s by default |
| The daemon asks on SIGTERM, and its unit is `After=` the network, the controller and etcd | Chosen. systemd stops units in reverse order |

The cost: at boot the node waits for the local etcd unit, which is ready only with a quorum. With one member of
three running, that delayed the start by about 90 s, systemd's default timeout.

## Measurement

Three systemd-nspawn containers on one 32-core machine, each with etcd, a controller and a node, set up with the
commands of docs/install.md. Each was rebooted in turn with `systemctl reboot`, twice on the leader's machine,
under 500 verified IOPS on 9 volumes. In this single run the slowest request took 36.9 ms, with no error and no
violation. In the journal of the first reboot, the node was retired 210 ms after SIGTERM, and then the
controller, the network target and etcd stopped.

## Wrong guesses

- The kured example first took the node's name from `uname -n`. kured enters only the machine's mount
  namespace, so that is the pod's name.
- The demo passed as root and failed in the container: this kernel requires `CAP_NET_ADMIN` for the socket
  filter with which the benchmark silences a stopped node. The demo now leaves the ports closed.
