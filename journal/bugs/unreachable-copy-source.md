# Copies preferred a source that was online and unreachable

**Found by** a model that tested the replication part, without a script. An outage lasted 45 s instead of 0.3 s.

**Cause.** Sources were ranked by the controller's view, and each successful copy erased the failures. So every copy first waited for the same timeout.

**Fix.** A source whose live link has failed ranks like an offline one.

**Cost.** None.

**Test.** `catch_up_prefers_a_source_that_it_reaches` in the simulator: 2.1 s instead of 5.1 s.
