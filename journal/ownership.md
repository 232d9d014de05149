# Owners, quotas and revocation

**Problem.** Any `volumes` identity could attach or delete every volume, and revoking one certificate took three rounds of copying files to 300 nodes.

## Where the owner is checked

| Option | Verdict |
|---|---|
| A prefix of the volume's name | It needs no record, but the CSI driver's names are all `pvc-UUID`, and existing volumes cannot be renamed |
| In the HTTP route, before the command | It races with a deletion and a new volume of that name, and a new route is open until someone remembers it |
| **In the reconciler, with the command** | Chosen. The match over commands has no wildcard, so a new one does not compile until it names its volumes |

A volume of an earlier release has no owner and stays open, with a warning. Closing it would have stopped every attachment by the CSI driver in mid upgrade. For the same reason a creation records its owner without the feature gate, which only `set owner` and `set quota` pass.

A quota's usage is summed by a scan of all volumes, and only for a creation or growth of an owner with a quota. An index would have had to follow pending growth and the adoption of records after a restore.

## Backups

At first a backup recorded its owner in its manifest, and only a restore checked it. Listing and deleting read the bucket, so a team needed credentials that reached every other team's backups.

| Option | Verdict |
|---|---|
| The client filters by its certificate | It stops mistakes only: whoever has the credentials can remove the certificate. It stays for clients that read the bucket |
| The controller reads the bucket | It would need the secrets, and a hung mount would be the leader's |
| A repository for each team | It works already, but needs a restart of 300 nodes for each team |
| **The owner in the object names and in the identifier, and a node that reads for the controller** | Chosen. The controller checks an identifier without reading anything, so a refused restore creates no volume. A prefix is also what a bucket policy can match. Each object's checksum covers its name, so a backup that is moved to another prefix is refused |

The price is a full backup after a change of owner. Continuing the series would have given the new owner packs under the old prefix, and the old owner the new data.
A backup without an owner is for admins only. Were it open like its volume, it would stay open after the volume has got an owner.

On SeaweedFS 4.18 the first policy failed three times: the server takes a principal only as a string, it matches a listing's prefix as part of the resource, and it checks a bulk deletion against the bucket.
The client therefore deletes objects one by one, 20 at a time.

## Snapshot space in quotas

A quota counts the reservation, which is what placement loses, and not the bytes in use. Those change with every overwrite, and are unknown after an election. A schedule counts from its creation, because its
snapshots never pass the leader. Concurrent first snapshots of several volumes count each other while they are pending.

## Revocation

A CRL file in `tls_dir` is the standard, but it is the copying that the operator objected to. So the list is in the cluster's record, and the leader sends it to the nodes.

An entry is the hash of a public key, not of the certificate. From an ECDSA signature (r, s) anyone can derive the valid (r, n - s), which gives a stolen certificate another fingerprint. The chart renews certificates daily and each lasts 90 days, so nobody has all the files of a stolen machine: an entry can also be an identity.

Links close 10 to 30 s after the control stream, as after a rotation. Closing both together makes a node that has already been renewed count as failed.
