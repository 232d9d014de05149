# A week of waits and events

**Problem.** A leader kept each volume's four newest and four longest waits in memory, and every patch night restarts the leader. The event log keeps 20,000 events, and one of four waves over 45,000 volumes logged 11,251. So nothing explained a slow volume the next morning.

| Option | Verdict |
|---|---|
| A file on the leader | With etcd, the leadership moves between three machines during the night. A query would need all of them, and the chart's controllers have no disk |
| Each node keeps its targets' waits | A query fans out to 300 nodes, and the node that failed has the answer |
| A longer ring of events | Every event stays decoded in memory, and a filtered listing scans them on the reconciler's thread |
| **Compressed segments in the control store** | Chosen. Standbys and backups have them, and release 0.4.0 skips their envelope |

Only the last was built.

## Events

The ring stays, and makes the newest events durable in their own transactions. When 8,192 newer ones exist, 4,096 are compressed into a segment, which is written once. The delay lets a move's pause arrive, and leaves 7,700 events of slack for a leader that dies before the write: its successor finds them in the ring.

Synthetic switchovers of 45,000 volumes named `pvc-UUID` take 45 bytes each, so 16 MiB holds 372,736. My guess was 15 bytes. The random names do not repeat within a segment, and are most of it.

## Waits

Deleting the oldest would let one bad hour erase the week. Instead the number of segments is fixed at 768 of 1,024 waits, and the two neighbours that cover the shortest time are merged, keeping the longest. A flood therefore thins out itself. A wait names its volume by identifier, which takes 11 bytes for a synthetic wait, and keeps a later volume of that name from inheriting it.

The cause of a wait can change for 2 s, when a node reports that it did not run. So a wait is saved after 3 s, and at once on SIGTERM. Saving at once and correcting later would have needed versions of each wait.

## Queries

A segment's summary has its time range and its longest wait. A ranking reads segments by that wait and stops when no other can enter the result. The first query that decodes a segment keeps the hashes of its volumes and nodes in memory, so later ones skip it. No index is stored.

## The rules of release 0.5.0

```sh
voldrain top waits --volume db-1 --since 2027-01-10T02:10:00Z --until 2027-01-10T02:15:00Z
voldrain get events db-1 --since 2027-01-10T02:00:00Z --until 2027-01-10T02:15:00Z
```

`top waits` lists requests of 100 ms or more, longest first, with what each waited for. `get events` shows the drains, moves and failures around them. A time is in UTC, or is a duration before now, such as `8h`.

The control store keeps both for eight days, compressed, so they outlast a change of leader and are in the store's backups.

| | Bound | Beyond the bound | A leader's crash loses |
|---|---|---|---|
| Events | 16 MiB, about 370,000 switchovers | The oldest are deleted | Nothing |
| Waits | 786,432, about 9 MiB | The busiest times keep only their longest waits, one for each volume first | The last 5 s, and what a flood has left unsaved |

The leader saves up to 2,048 waits every 2 s, the longest first, and one a minute for a volume at its rate limit. A volume's waits end with its deletion. The last 20,000 events stay whatever their age, as do 4,096 each of operators' actions on volumes, their other actions, and nodes' events.
