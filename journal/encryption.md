# LUKS in the node plugin

**Problem.** Disks, backups and the traffic between hosts and nodes were in clear text. Encrypting on the host covers all three, and changes nothing in the data path. Encrypting in the node would have covered only the disks.

Three things about LUKS conflict with the rule that only a provably empty volume is formatted:

| Conflict | Rejected | Chosen |
|---|---|---|
| `luksFormat` writes the signature before the key, so a crash can leave a header that nothing opens | Formatting again when no key slot exists, which trusts a possibly damaged header | The header is built in a file. Its two signatures are written last |
| An unwritten block decrypts to noise, so a new mapping never looks empty | Formatting whenever blkid finds nothing, which formats a file system with a lost superblock | A block whose ciphertext is zero was never written. Those are zeroed through the mapping, the first one last, and the usual probe follows |
| Writes through the mapping bypass the page cache of the device below, which stays alive while it is mapped | | The ciphertext is read with `O_DIRECT`. A cached zero would have erased the superblock at the next staging |

Argon2, the default, takes up to 1 GiB for each `open`, and a machine stages hundreds of volumes at once. The passphrase comes from a Secret and can be random, so PBKDF2 is used. The key stays out of the kernel's keyring, because `cryptsetup resize` otherwise needs the passphrase, and so a third Secret parameter. The header has 2 MiB instead of 16, because it is taken from the claim: `ControllerExpandVolume` gets no volume context, and could not add it.

A node plugin of 0.4.0 ignores the volume context, and would format such a volume in clear. So the publish context of an encrypted volume has its endpoints under another key, which that plugin refuses.
