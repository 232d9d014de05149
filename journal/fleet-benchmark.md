# A benchmark for 300 machines

**Problem.** The first two runs on 300 machines took 590 core-hours, and a third of that measured nothing. Six attempts failed in the set-up, because one node was degraded or one host lacked one node. The set-up and the read-back took 343 s. The run that collapsed was interrupted and reported nothing. No pause could be attributed, because nothing probed the machines outside voldrain.

## The pilot

**Question.** On machines with a real round trip and CPU steal, which one machine cannot show: does `scripts/run-fleet` bring a fleet up, how long do the set-up and the read-back take with a full-size node's share of the data, does the benchmark start beside a degraded node and a missing worker, and do the probes attribute a pause to the machine that caused it? Twelve machines are the fewest for five waves of two beside three controllers.
