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

## Revocation

A CRL file in `tls_dir` is the standard, but it is the copying that the operator objected to. So the list is in the cluster's record, and the leader sends it to the nodes.

An entry is the hash of a public key, not of the certificate. From an ECDSA signature (r, s) anyone can derive the valid (r, n - s), which gives a stolen certificate another fingerprint. The chart renews certificates daily and each lasts 90 days, so nobody has all the files of a stolen machine: an entry can also be an identity.

Links close 10 to 30 s after the control stream, as after a rotation. Closing both together makes a node that has already been renewed count as failed.
