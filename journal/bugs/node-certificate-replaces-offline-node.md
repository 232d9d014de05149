# Any node certificate could take over an offline node

**Found by** a model that reviewed the caveats in docs/security.md.

**Symptom.** A program that connected under its own name with the disk id of an offline node became that node.

**Cause.** A disk may connect under a new name, and nothing secret proved the disk. Every node receives all disks' ids and tokens.

**Fix.** Each data directory has a random `identity-key`, which goes only to the controller, inside TLS. The node's record has its SHA-256, and a change of name needs the key. A start under the recorded name replaces the hash, so renewed certificates and replaced disks need nothing.

**Wrong guess.** A recovery first kept the backup's hash, against forged records. That refused a node that had been reinstalled and renamed since (`recheck7-restore-refuses-reinstalled-renamed-node`), so the newest record wins.

**Rejected.** Demanding the token: it is no secret, and a restore loses it. A key pair: TLS already keeps the key from everyone but the controller. An operator's consent: it adds a command to a procedure that needs none.

**Cost.** With TLS, a node must have connected with 0.4.0 before it is renamed. Without TLS nothing is checked, as before.

**Not covered.** A node that lies about the records of a restored store, which docs/security.md excludes.

**Tests.** `certificate_of_another_node_cannot_replace_an_offline_node`, `disk_rejoins_with_the_certificate_of_another_name_only_with_its_identity_key`.
