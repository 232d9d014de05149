# The web page and `describe` gave wrong answers

**Found by** a model that tested the web page in a browser, without a script.

**Symptom.** A new volume had a deleted one's history, and a dead one its old load. A frozen leader looked live for 25 s. 85 blockers showed as 0 and 20, and 1023 MiB as 1,020. A shrunken listing was empty, an old move missing, and a reused label opened the wrong rollout. U+202E reversed text, and the title lagged.

**Cause.** Names were taken for identities, the first items of a list for all of it, and any finished rendering for a live connection.

**Fix.** History ends at the name's last deletion, and the leader drops its waits then. A rollout is addressed by its start time too. The page is live only while its watch stream delivers, and shows the banner before it asks for the reason. The rest are local corrections.

**Cost.** Four more event queries for a volume's page. A volume whose name was deleted during or after the latest rollout shows no record of that rollout.

**Test.** `tests/changes.spec.js` in Chromium, and `volume_has_no_load_without_its_nodes_and_its_successor_has_no_history`.
