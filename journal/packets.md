# Packets for each request

**Question for real machines.** When the packet rate of a network is the limit, does a send interval that follows the queueing delay raise the rate that a fleet carries, and what does it cost at a load that is carried anyway? Loopback has no packet limit, and an emulated one has no processor cost. Twelve nodes with eight shards have 88 links each, so that most links carry few volumes, as with 299 peers.
