# Congestion and demotion on noisy machines

**Question.** On real machines with CPU steal and a network that saturates, does the cure of congestion hold where 0.4.0 collapsed, and what does demotion gain by itself? One machine cannot answer it: its nodes share their processors, so they stall together, and its network is an emulated queue. Twenty nodes are the fewest for which a tenth of a node's peers is more than one and a wave of two is a tenth of the fleet.
