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

## The rules of release 0.5.0

### Expiry

`status` and the alerts name a certificate from 30 days before it expires, and `status` names a controller that it cannot reach. Connections between daemons outlive an expiry, so a working node may be unable to come back. `ok-to-stop` and rollouts, but not `drain`, therefore refuse a node if:

- its `tls_dir` would not load, or it and the leader, or a node that shares a volume with it, would not trust each other's CA;
- the certificate of one of those, or its CA, expires within 15 minutes;
- its machine runs a controller or etcd, and the leader's certificate for etcd or etcd's CA expires that soon, or a certificate of every running standby.

A refused node rejoins once its files are renewed.

### Revoking a certificate

```sh
voldrain certificate revoke pki/admin/alice/tls.crt    # its key. Keep a copy of the file before you renew it
voldrain certificate revoke --identity node/store-4    # all its certificates, also later ones, until --undo
voldrain certificate revoke                            # lists them
```

No file needs copying. The leader refuses the certificate at once, and sends the list to the nodes, which keep it in `data_dir`. Its connections to the controllers close within 3 s, and those to nodes within 35 s. A node that is offline learns of it when it returns. A revoked node fails over as a dead one does, and rejoins with a renewed certificate. To replace a working node's certificate without a failover, renew it first.

The list has at most 256 entries: remove an expired certificate's with `--key sha256:HASH --undo`. Before you revoke the controllers' certificate, give all of them its successor. Clients do not know the list, so rotate the CA after a leak of the controllers' key. A controller that starts on an older backup of the store accepts a revoked certificate until a node has reported, so take a new backup after a revocation.

### Rotating the CA

A rotation also revokes each identity whose directory was deleted from `pki`. After each step, copy every identity's directory to its holder, the controllers first, and check that `status` has no warning.

| Step | Effect |
|---|---|
| `voldrain certificate rotate-ca --dir pki prepare` | everyone trusts the old and the new CA |
| `voldrain certificate rotate-ca --dir pki activate` | everyone has a certificate from the new CA, also identities that had expired |
| `voldrain certificate rotate-ca --dir pki finish` | nobody trusts the old CA |

Processes one step apart still connect. After `finish`, connections with a certificate of the old CA close: those to a controller within 3 s, and those between nodes within 35 s. Daemons reconnect with their new certificates, and I/O continues. A daemon that skips from the old CA alone to the new one alone keeps its connections until it restarts.
