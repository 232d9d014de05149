# Emulating guests on one thread

**Problem.** A guest kernel crashed on an `int3` in `__alloc_skb` while nvme-tcp opened its first connections. The likely
cause is that multi-threaded emulation ran stale code while the kernel patched it. It happened once.

| Option | Outcome |
|---|---|
| Repeat a test whose guest crashed | It would also hide a crash that the product causes. Rejected |
| KVM, with emulation where it is absent | Nested in a virtual machine, the guests stopped with "KVM internal error". Rejected |
| One emulation thread | **Chosen.** Ten guest tests and two Kubernetes scenarios passed, the latter in 295 s against 253 s |

One passing run does not show that the crash is gone.
