# A waiting `helm upgrade` left controllers that survived no reboot

**Found by** a model that tested the clients and connectors: `clients5-upgrade-deletes-configuration-of-running-controllers`.

**Symptom.** One controller's machine was down during a change of `controller.configuration`. The other two did not start after their next reboot.

**Cause.** The ConfigMap's name had a hash of its contents, so Helm deleted the one that the outdated pods named.

**Fix.** The configuration is a pod annotation, as for storage pods. The operator, the CSI controller and the backups keep their ConfigMaps: no absent machine holds up their update.

**Limit.** The upgrade from an older chart still deletes that chart's ConfigMap, so the changelog has a step.

**Test.** The rig's `controller_configuration`.
