# Repeating `host-secret set` made a restore discard the secret

**Found by** a model that tested the restore part (`restore/repeated-host-secret-is-lost`).

**How it showed.** After a restore the host was refused, although the backup had its only secret.

**Cause.** The repetition raised the secret's version. Nodes save that version without the secret, and it won.

**Fix.** An unchanged secret keeps its version. The first repetition after a recovery still raises it, because it must override a
secret of the lost history.

**Test.** `repeated_secret_survives_a_restore` in the reconciler's scenarios.
