# One unavailable volume stopped the verification of others

**Found by** a model that tested the core: `core-unavailable-volume-stops-verification`. A healthy volume was never compared.

**Cause.** The schedule reserved the nodes of the first due volume, although its comparison was refused or failed each time.

**Fix.** A volume that does not serve reserves nothing. After a failed comparison, a volume waits for 10 minutes or `verify_interval`.

**Cost.** An interrupted comparison is repeated later.

**Test.** `volume_whose_comparison_keeps_failing_does_not_stop_the_verification_of_others` in the reconciler's scenarios.
