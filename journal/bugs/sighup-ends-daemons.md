# SIGHUP ended the daemons

**Found by** a model that read the signal handling.

**Symptom.** A daemon that got SIGHUP, the usual request to reload, died at once. For a node that is a failover. systemd counts that signal as a clean exit, so `Restart=on-failure` left the daemon stopped.

**Cause.** No handler.

**Fix.** The daemons ignore it, because they already reload what they can. A graceful stop was rejected: whoever sends it expects the daemon to stay.

**Cost.** A daemon in a terminal outlives that terminal.

**Test.** `daemons_keep_running_after_sighup`.

**A frozen node that was found dead (K24).** The kernel sends SIGHUP and SIGCONT to a stopped process whose process group becomes orphaned. A node that was frozen by a launcher which then exited died with nothing logged under 0.3.0, and kept running under 0.4.0, in one run each. That matches [the report](../independent-check.md), but no exit status was recorded then, so it is not proven to be its cause.
