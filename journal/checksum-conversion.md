# One comparison for the blocks of 0.2.0

## Problem

The CRC-32C of release 0.2.0 cannot tell two blocks apart that each end with their own CRC-32C
([the bug](bugs/crc-32c-accepts-misplaced-block.md)). Release 0.4.0 therefore compared such blocks with other replicas, in three
implementations: for reads, for copies and for salvages. Two of the seven read states and four fields of `CatchUp` existed for them, and
snapshots and reads during a restore would have had to extend each.

## Options

These were compared by reasoning and against the existing tests. None was timed.

| Option | Why it lost or won |
|---|---|
| Convert a whole volume before it serves | No map entry says which checksum a block has, and 0.4.0 keeps no record that its rewrite has ended. So every volume of unknown age would have to be read in full, verified ones included, and hosts would wait for that |
| A replica supplies a weak block only after it has converted it | A source on 0.4.0 converts nothing while a member is out of sync, so a rebuild in mid upgrade would never end. A disputed block would also need a stored mark, or the first replica to give it up would leave the second without an opponent |
| **One ballot on the side that uses the block, below its users** | **Chosen.** It works with 0.4.0 peers and stores nothing. A disputed block becomes a corrupt extent, for which repairs, copies and salvages already have rules |

A ballot asks all members at once, which removed the ranking and the timeouts of late voters. It costs a third disk read, until the
background walk has rewritten the block. The walk now starts at the first weak block that anything meets, and not only at a verification.

## Wrong guesses

- Letting every scan restart the walk looked harmless. Two replicas with a disputed block would restart each other for ever with their votes.
- A read cannot return data that no voter has objected to: a voter that has applied a later write shows no copy. Such a read is repeated.
  At first every read was, on the assumption that the cache returns the same data. That ended when long reads stopped being cached, so a confirmed
  read now returns the data of its ballot, and a repeated one is compared with it.

## What remains

A rebuild whose only reachable source has a misplaced block still certifies it. Stale members now vote, so that needs every other replica to be
unreachable.
