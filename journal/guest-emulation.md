# Emulating guests on one thread

**Problem.** A guest kernel crashed on an `int3` in `__alloc_skb` while nvme-tcp opened its first connections. The likely
cause is that multi-threaded emulation ran stale code while the kernel patched it. It happened once.

| Option | Outcome |
|---|---|
| Repeat a test whose guest crashed | It would also hide a crash that the product causes. Rejected |
| KVM, with emulation where it is absent | Nested in a virtual machine, the guests stopped with "KVM internal error". Rejected |
| One emulation thread | **Chosen.** Ten guest tests and two Kubernetes scenarios passed, the latter in 295 s against 253 s |

One passing run does not show that the crash is gone.

**Open: the emulated network card can hang.** Once, under Linux 6.1, `fio_and_postgres_survive_a_rollout_and_a_killed_target` timed out with all four controllers reconnecting. The guest reported `virtio_net: TX timeout` for nine minutes, so it could reach no node. One repetition passed.

QEMU 7.2 emits no memory barrier for a guest on one emulation thread (`tcg_gen_mb`), although its devices run in another thread. Later releases always emit them, and name virtio as the reason. So the driver and the device can each miss the other's store, and a notification is lost. That stops a queue for good with `event_idx`, and only until the next packet without it, so the guests run with `event_idx=off`. The hang was not reproduced, so this cause is inferred. Pinning QEMU to one core would rule out the reordering, and would slow every guest test.

## A double fault in the kernel's allocator

**Problem.** Linux 6.12 panicked once in a CI run, with a double fault in `__kmalloc_node_track_caller_noprof` just after a `cmpxchg16b`. Its flags register held `3ede9646`, which has reserved bits and the virtual-8086 bit set.

**Cause.** QEMU 7.2 computes the flags lazily, from the kind of the last arithmetic operation and its operands. Before it calls its helper for `cmpxchg16b`, it does not store that kind. If the stale kind says "the operand is the flags",
the operand becomes the flags, and the next interrupt finds a CPU in an impossible state. A user program that runs `popf`, adds `0x3ed40000` to a register, and then runs `cmpxchg16b` reads the flags `0x242` on hardware and `0x3ed40242` in the guest, every time.
The kernel's allocator uses that instruction for each allocation. The panic itself was not reproduced. QEMU 8.0 no longer has the helper, and Debian 12 has 7.2.

**Fix.** The guests' CPU has no `cx16`, so that the kernel uses its fallback with interrupts disabled. A program that executed the instruction anyway would get SIGILL.

## Faster emulation

One run of each, in seconds, on a loaded machine (Xeon at 2.1 GHz, steal not recorded). The guest is Linux 6.12, and its files are in its own memory.

| Options, each added to `cx16=off` | 60 programs started | Start of PostgreSQL | 400 transactions | CPU time of the whole run |
|---|---|---|---|---|
| None | 3.8 | 1.7 | 1.4 | 39 |
| `erms=off` | 3.4 | 1.4 | 1.3 | 34 |
| `erms=off`, `init_on_alloc=0` | 3.6 | 1.5 | 1.5 | 42 |
| `erms=off`, `init_on_alloc=0`, `norandmaps` | 0.9 | 0.5 | 0.7 | 34 |

The last two rows ran together at a higher load than the first two. With randomized addresses, QEMU translates the C library again for each process. The guests now run with `erms=off` and `norandmaps`.
Neither changes the order or the content of a guest's requests. Disabling SMAP, protection keys, AVX, preemption or the second CPU gained nothing measurable here.

AVX is disabled for another reason. 20,000 rounds of OpenSSL's PBKDF2 took 1.49 s with it and 0.67 s without, and the rig's encrypted volumes need ten times as many for each use of their passphrase.
On an overloaded machine, staging one took 100 s, close to the kubelet's timeout of two minutes.
