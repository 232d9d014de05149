# `certificate` and `backup store` mishandled their files

**Found by** a model that tested the operator part, without a script.

**Symptom.** A kill between `ca.key` and `ca.crt` made the command refuse a repetition, other kills left temporary keys, an invalid `--host-name` created a CA, and a backup replaced a symbolic link.

**Cause.** The key was written before any trace of its certificate, temporary files had anonymous names, host names were checked only when signing, and the rename went to the path as given.

**Fix.** The certificate is staged as `ca.crt.pending` before the key, and a repetition adopts it if it matches. A write removes the leftovers of its own file. Host names are parsed with the arguments. The backup follows links first.

**Cost.** Host names that no client could verify are refused.

**Test.** `issue_completes_after_a_kill_at_any_rename_and_leaves_no_other_key`, `invalid_host_name_creates_no_ca`, `backup_replaces_the_target_of_a_symbolic_link`.
