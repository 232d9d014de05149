# The conversion from 0.1.0 gave up a page after four failed reads

**Found** by a model that read the code, and reproduced on the simulated disk.

**Cause.** A page that failed four reads in a row was converted as corrupt, and its old copy was freed.

**Fix.** The conversion stops, names the file and the offset, and continues at the next start. Overwriting the page gives it up.

**Cost.** One bad sector keeps a node down until an operator acts.

**Test.** `read_errors_of_any_duration_convert_no_block_as_corrupt`.
