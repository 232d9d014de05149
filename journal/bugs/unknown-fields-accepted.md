# The rollout calls accepted unknown fields

**Found by** a model that tested the patching part: `patching/unknown-fields-accepted`.

**Symptom.** A misspelled `check_command` started a rollout without the check, and `abort` with a `node` aborted all of
it.

**Cause.** The settings are also part of an answer, which must accept unknown fields. serde ignores
`deny_unknown_fields` for unit variants.

**Fix.** Both have a strict deserializer in requests.

**Tests.** `unknown_setting_is_refused_in_a_request_and_ignored_in_an_answer`,
`action_on_the_whole_rollout_is_refused_with_a_node`.
