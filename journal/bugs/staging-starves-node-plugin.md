# Concurrent staging blocked the node plugin

**Symptom.** With 330 volumes on 100 nodes staged at once, the plugin answered no call for 6.5 s, and its agent logged 56 warnings about nodes that were running.

**Cause.** Each waiting call read every path in sysfs every 100 ms, on the agent's thread. Each mount also parsed the whole mount table several times.

**Fix.** All calls share one scan on another thread, which takes at most a fifth of that thread's time, and a known volume costs only its own paths. A mount point is examined with `statx`. The agent's own scans left its thread too, and it is not restarted while the kernel still adds paths.

With a real cluster and plugin, and a mock kernel that connects ten nodes a second (debug build, four cores of an overloaded machine, tmpfs), the longest call then took under 0.01 s, and there was no warning. Staging took 10.6 s, of which the mock's connections are 10.5.
