# The baseline commit

Later versions are measured against **`e3e9869`**, the first commit at which all parts ran together and `voldrain bench patch-cycle` passed with 30 nodes in 10 failure domains, 4,500 volumes and 20,000 IOPS.

Its first run (`--dir /dev/shm/b --volume-size 512KiB`, all processes on one 8-core AMD EPYC virtual machine, tmpfs): 450 targets drained under two labels in 0.60 s with no data copied and no new host connection, 0 I/O errors, and 0 violations in 1.2 million reads. The worst pause was 237 ms, beside 78 ms for the control. The nodes alone used 5.9 of the 8 cores, so both figures mostly measure the run queue.

## Data-path figures that were not measured again

journal/data-path-measurements.md compares 2edb926 with the baseline. These figures are from its version for d2cb3b6, on Linux 7.3:

- The profile of saturated 4 KiB writes was flat. Flushes to the replica files took about 40% of the CPU time, and the rest was spread over copies, wake-ups and bookkeeping.
- The generator and checker of `bench io` were about 30% of the client's CPU time.

Two results at 2edb926 are unexplained. The `dist` profile had taken 4 to 8% less CPU time with many peers, and now takes between 5% less and 2% more in six shuffled pairs. 1 MiB reads on tmpfs were slower than the baseline's in all five pairs, by 4 to 25%.
