# Encrypting the hosts' secrets

**Problem.** DH-HMAC-CHAP secrets were in the store, and so in every backup, in clear text. The fix must need no step, with several controllers, after a restore onto new machines, and for clusters that already exist.

| Where the key is | Outcome |
|---|---|
| No key: store a verifier | DH-HMAC-CHAP has none. The transformed key is as good as the secret |
| A file on each controller | Must be copied to every standby and kept for a restore. In the embedded store's directory it would be in the backup |
| Derived from the controller's TLS key | A renewal makes every backup unreadable, and controllers with keys of their own disagree |
| A file that `certificate issue` adds to the controller's directory | No step for a new cluster, but one for an existing cluster or another CA |
| Wrapped in the store for each controller's public key | Lost in a restore onto new machines |
| On the nodes | Chosen |

The nodes already receive secrets, never read the store, and are the one thing that survives every restore: without their disks there is no data to protect. A leader needs secrets only to send them to a node, and that node's `Hello` comes first and has the key.

**The nodes create it.** A key that the leader created would have to be acknowledged before its first use. Each node instead creates one before its first `Hello`, so whichever the leader picks is already durable. The leader passes on only that key and those that the store refers to, so a cluster normally has one.

**The reconciler does not know.** The driver encrypts host records as it commits them and decrypts updates as it sends them. A secret without its key travels in its encrypted form, which a node cannot parse, so it admits nobody. Sending no secret would open the host's volumes to the trusted networks. The first idea for a key that arrives late, to close the streams and resend snapshots, was wrong: a closed stream is a crash to the reconciler. The hosts are committed again instead.

**Migrated secrets** are encrypted once two nodes have been sent the key. Replacing a record does not remove it from the file: redb leaves the old page until it reuses it. In the small store of the upgrade test that happens within seconds, so that test passed without any erasure, and one with 2,000 records was added. The controller overwrites the free pages once, by writing and deleting a table of the file's size. A new file would be simpler, but would look like a restored copy. etcd's history and log are beyond the controller's reach, and older backups have the secrets anyway, so the upgrade steps say to rotate them.

**What it does not give.** One node's disk together with a backup reveals every secret. The key is not rotated.
