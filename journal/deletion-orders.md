# Deletion orders

## Problem

A node deleted every replica that its snapshot omitted. One flipped bit in a volume's id in the store removed all three
replica files within 5 s. Record checksums stop that bit, but a lost record, an old store or a bug in building the snapshot
would do the same. So absence must never delete.

## Options

They were compared by their failure cases, without benchmarks.

| Option | Why it lost or won |
|---|---|
| Delete what is absent and has an id at most `last_replica` | Still absence: the flipped bit deletes |
| Keep absent replicas for some days, then delete | Still absence, and dropped deltas would hold their space through several patch cycles |
| Orders in the node's record | A record of up to 450 orders is rewritten for each one, and node records are written ahead of volume records, so an order could precede the removal of its member |
| Orders in the volume's record, and a tombstone for a deleted volume | Atomic for free, but two mechanisms, and an orphan has no record to hold its order |
| **One `deletion/` record for each volume, in the transaction of the volume's record** | Chosen |

An order ends when the node reports that the deletion is durable. Confirming at once would turn a power loss into an orphan.
The cost is one more put and one delete in the store for each dropped delta. Both join the batches of planned work.

A node that is down receives no new replica, so its orders are bounded by the replicas that it had.

## What the tests found

The randomized command test restored a backup that held an order, and then adopted the deleted volume from a node that had
been offline. The replica then had both a record and an order. A record now cancels the orders for its members, and a node
ignores an order for a replica that it is assigned.

## The upgrade

Release 0.1.0 kept no orders. What it would have deleted at a node's next snapshot, such as a delta that was dropped while
the node was down, becomes an orphan. Guessing orders in the migration would have been deletion by absence again.
