# A refused Connect of a host with a secret blocked Linux for minutes

**Found by** a model that tested the clients part: `clients-refused-connect-blocks-linux`.

**Symptom.** After one Controller Busy, the kernel connected nothing for 120 to 185 s.

**Cause.** With a secret, the refused command is the last Authentication Receive, which Linux repeats. The node took that for a protocol error and closed the queue, which a controller that is still connecting notices only by its timeouts.

**Fix.** `Phase::Refused` answers every further command with the same retryable status.

**Cost.** None.

**Test.** `queue_that_is_refused_after_its_authentication_repeats_the_retryable_status`.
