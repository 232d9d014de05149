# `create volume` and the `volumes` role could change a volume through `apply`

**Found by** models that tested the leads and patching parts: `leads/concurrent-create-volume`,
`patching/volumes-role-changes-settings`.

**How it showed.** Two concurrent creations with different sizes both succeeded. A `volumes` certificate removed a rate limit
and shared a volume.

**Cause.** The controller had one operation, which may change everything. The first check was a separate dry run in the
client, and the second looked only at the path.

**Fix.** Each specification has an `UpdateScope`, which the HTTP layer sets from `?create_only` and the role, and which the
reconciler checks with the change.

**Tests.** `api::only_one_of_two_concurrent_creations_with_different_sizes_succeeds` and
`security::volumes_role_grows_and_attaches_by_manifest_but_changes_no_setting`.
