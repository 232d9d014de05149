# Open: any node certificate can take an offline node's place

**Found by** a review of the caveats in docs/security.md.

**Symptom.** A program that connects under its own name with the disk id of an offline node and a high generation becomes that node.

**Cause.** A disk may connect under a new name, and a generation above the recorded one is believed without a token, because that is how a restored store looks.

**Not fixed.** Only analysed. Demanding the token for a change of name would stop the test's program, but would refuse a renamed node after a restore, and the nodes that save the records of nodes can read the tokens. A fix needs a key pair on each disk, of which the store has the public half, or an operator's consent to each change of name. Both change formats or procedures.

**Cost.** None.

**Test.** `certificate_of_another_node_cannot_replace_an_offline_node`, expected to fail.
