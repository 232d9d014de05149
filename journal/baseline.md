# The baseline commit

Later versions are measured against **`e3e9869`**, the first commit at which all parts ran together and `voldrain bench patch-cycle` passed with 30 nodes in 10 failure domains, 4,500 volumes and 20,000 IOPS.

Its first run (`--dir /dev/shm/b --volume-size 512KiB`, all processes on one 8-core AMD EPYC virtual machine, tmpfs): 450 targets drained under two labels in 0.60 s with no data copied and no new host connection, 0 I/O errors, and 0 violations in 1.2 million reads. The worst pause was 237 ms, beside 78 ms for the control. The nodes alone used 5.9 of the 8 cores, so both figures mostly measure the run queue.
