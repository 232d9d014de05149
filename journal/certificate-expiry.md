# Finding a node that could not rejoin

## The problem

Certificates last 365 days, and connections outlive them. On day 366 every node looked healthy, `ok-to-stop` passed, and
a rollout rebooted a node that the controller then refused. After a restart of the controller no node could connect,
and `status` advised `recover store`.

## What to judge

| Option | Why not |
|---|---|
| The certificate of the control stream's handshake | It misses a renewal, and a file that was replaced by a bad one: the daemon keeps the old files, and only the restart fails |
| A trial handshake for each question | Exact, but `ok-to-stop` is a read that would then wait for nodes |
| The expiry time in the node's record | It is wrong as soon as a node that is down gets new files |
| **The node reports what its files would load** | Chosen: validity, the issuer's key, the trusted keys, and any load error. It is at most 1.25 s old |

Keys stand in for the handshake. A set of three files from another CA is valid in itself, and only the comparison with
the leader's keys shows that neither side would accept the other.

A node that is already kept out sends no report. The TLS verifier records it instead. webpki checks the dates before
the signature, so anyone could have put any name into `status`. The certificate is therefore verified again as of its
last valid second.

## What blocks a stop

- The node's own certificate and the controller's, from 15 minutes before the expiry, which covers a reboot.
- The certificate of a node with which it shares a volume. It would rejoin, and then fail to open those links.
- Not the CA's. rustls keeps no dates of a trust anchor, so its expiry stops browsers and Prometheus only.

A rollout fails after the cause has lasted 3 s. Failing at once would end a night because a key and its certificate
were replaced one after the other. Waiting for ever would leave a wave retired with no alert.
