# Where the time goes at full size: the first run of 0.5.0

**Question.** [Release 0.4.0](full-size-0.4.0.md) paused a volume for 28 s at 400,000 IOPS on 300 machines, and collapsed with 2 million offered. Do the congestion control, the reaction budget and demotion hold with 299 peers and 45,000 volumes? What limits the pause, the wave and the throughput now? Twenty machines cannot answer that: overload did not collapse 0.4.0 there, and neither the leader nor the number of links was near its limit.
