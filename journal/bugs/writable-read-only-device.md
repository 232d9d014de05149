# A read-only raw device could be written

**Found by** a model that read the code of the kubernetes part. No script showed it.

**Symptom.** A privileged process could write to a raw volume that was published read-only.

**Cause.** A read-only mount of a device file does not restrict the device.

**Fix.** The device's read-only flag is set too. It is one flag for all pods of the machine, so a writable publication clears it, and then only the device cgroup restricts a reader. A read-only loop device for each reader was rejected: its own page cache would return stale data.

**Still open** beside a writer on the same machine. No complete fix exists: a privileged pod has the machine's devices, and can clear any flag. Refusing the second publication would stop the unprivileged reader and writer that Kubernetes allows on one machine.

**Test.** The rig's `read_only`, whose last step is the expected failure.
