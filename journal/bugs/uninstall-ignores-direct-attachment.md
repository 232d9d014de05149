# An uninstallation stopped the nodes under an attached volume

**Found by** a model that tested the clients part: `clients-uninstall-ignores-direct-attachment`.

**Symptom.** `helm uninstall` succeeded while a host outside Kubernetes had a volume.

**Cause.** The hook listed only VolumeAttachments.

**Fix.** It also asks the controller, with a certificate that it issues from the CA, so it needs no operator. No answer, a store that awaits nodes after a restore, and an empty store beside running storage pods all refuse.

**Cost.** A release whose controller is broken needs `--no-hooks`.

**Test.** The rig's `uninstallation`.
