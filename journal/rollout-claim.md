# One runner for a rollout

## The problem

`rollout run` excluded other runners with an abstract socket, so only on its own machine. `command-started` was
accepted for a node that was `executing` already, and a resume offered every `executing` node again. With runners on
two machines, the second one's command ran on nodes that were back in service during the next wave.

No figure decided this design. It was chosen by working through the failures below, each of which is a test in
`crates/voldrain/tests/cli/rollout.rs` or the reconciler's `rollout` scenarios.

## Where the claim's time lives

| Option | Why not |
|---|---|
| An etcd lease | The embedded store has none, and only the leader talks to the store |
| An expiry time in the record | Each renewal rewrites a record with an entry for every node. A new leader with a fast clock ends a claim on which its runner still relies. A controller that reboots for longer than the timeout ends the night |
| **The holder and the timeout in the record, the timer in the leader** | Chosen. A new leader counts the whole timeout again, so a claim can only last longer than its runner assumes |

A renewal waits for a transaction that confirms leadership, and rewrites no rollout. The timer skips the time in
which the controller did not run or refused commands.

## The frozen runner

The controller's refusal is not enough: a runner can freeze after the answer was sent. So it starts a command only
within half the timeout of having *sent* the request, on `CLOCK_BOOTTIME`, which counts a suspended laptop. A freeze
between that check and `fork` cannot be excluded without a fencing token, and `ssh reboot` takes none. That start is
`unresolved`, so its node stays retired, and only an operator's `retry`, `skip` or `abort` makes it harmful.

The first draft repeated `command-started` after a lost answer, and let the controller offer the node again when it
refused the repeat. A delayed duplicate would then have taken back a command that was running. The runner now says
`command-cancelled`, which only it can know.

A runner never takes an expired claim again, although that would be safe while nobody else has: an operator may
have acted on the expiry. The price is that 30 s without a path to a *running* controller end the runner.

## The second runner

Refusing it at once would also refuse the rerun after `kill -9`, for up to 30 s. Waiting always would queue a
mistaken second runner behind the first. It therefore watches the claim: one renewal refuses it, and an expiry lets
it take over. Renewals are 500 ms apart to make that quick.

## Clients without a claim

The documented HTTP sequence has no runner identifier. Requiring one would break those programs, and leaving them
as they were would keep the fault. They get each start exactly once, and nothing while a runner has the claim. They
lose the ability to repeat `command-started` after a lost answer, which is the very request that two of them cannot
be told apart by.

## `unresolved` is derived

The record stores who started a command. The phase is `unresolved` when that runner is not the claim's holder. So an
expiry, a release and the migration of an `executing` node need no transition, and a late result is still accepted.
