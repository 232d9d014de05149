# The wait of a cold start named no remedy beside a silent stream

**Found by** the simulator (`voldrain-sim --disk-loss --first-seed 4004155`).

**Symptom.** A volume waited for an absent witness, and its message was only "waiting for the target on node-2 to serve epoch 1". `status` had no warning.

**Cause.** The message is withheld while a node is about to report. A node that had connected and then stopped counted as such for as long as its stream stayed open.

**Fix.** An offline node is not about to report.

**Test.** `wait_names_an_offline_node_whose_stream_stays_open_without_a_report`.
