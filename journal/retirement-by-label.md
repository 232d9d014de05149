# Retirement belongs to a label

## The problem

Retirement was one flag on the node, cleared by any restart. With two teams on one node, the first team's reboot made
it `drained` and required again, while the second still believed that it could cut the power. Two last resorts did the
same without a restart: a stalled volume took back a retired replica, and a restore put its target on one.

## Options

| Option | Result |
|---|---|
| Keep the flag until the last label goes | A plain `drain` by another team would keep a rollout's node from ever catching up |
| **A flag on each label** | Chosen. Scripts that waited for the catch-up before `uncordon` must swap the two steps |

Release 0.1 does not record which label asked, so the migration marks all labels of a retiring node.

## When a retirement becomes final

| Option | Result |
|---|---|
| As soon as a label asks | Simplest. But a node whose retirement is blocked was never reported retired, and would be kept from a volume that stalls without it |
| A durable "was reported" flag | One more transaction before each wave may be reported |
| **When all its members are stale** | Chosen. It follows from the records, so a new leader knows it before any report. It costs a scan of the node's volumes, and only for a volume that is stalled or being restored |

## Restores

A restore used to run on the stale replica that left last, which has the least to copy. On a retired node it now
runs on a new, empty replica, which copies the whole volume from the retired ones and the delta. That is slower. The
protocol needed no change, because an empty replica was always a valid base. `uncordon` is the way to a short restore
only before the new replica is chosen, or when no node can take one.

A restore also took its sources back from `retired` to `drained`. The first change kept them `retired` and left
`ok-to-stop` refusing them, and the reconciler's random test failed on seed 0: it requires `ok-to-stop` to pass every
retired node. Both now use one function. Cutting the power of a source delays the restore and loses nothing. A rollout
still waits with its command, because it has no reason to hurry.

## A rollout's node that another label keeps retired

It cannot catch up, so waiting would stop the rollout for as long as the other team takes. It counts as `done`, with a
message. The next wave is safe regardless, because its retirement depends on the replicas that are in sync.
