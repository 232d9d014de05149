# A rebuild advised a command that is refused

**Found by** a model that tested the operator's tools, without a script.

**Symptom.** `recover store --from-nodes` advised plain `replace node` for an absent node. That is refused, because the node may hold volumes that no record shows.

**Cause.** The message is older than that refusal.

**Fix.** It names `--accept-data-loss --powered-off`.

**Test.** `rebuilt_store_waits_for_the_holders_of_the_newest_record`.
