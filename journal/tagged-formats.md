# Tagged formats, checksums in the store, and the migration

**Problem.** Records and messages were postcard, which encodes by position. `VolumeRecord` was at once the store's value, a control message and a node's file, and the log's `Entry` was the wire format. Any new field broke all of them. No record had a checksum: one flipped bit in a volume's id made the nodes delete all three replicas.

## Schemas

| Option | Outcome |
|---|---|
| `.proto` files and `prost-build` | Needs `protoc` for `cargo install`, and a hand-written conversion for each of about 60 types. Not built |
| Prost structs and conversions by hand | Each field is named three times, and a forgotten one compiles if the conversion has a default. Not built |
| Derive prost on the in-memory types | No newtypes, no enums with data, and the formats stay coupled. Not built |
| A self-describing serde format (CBOR) | Names instead of tags, so a rename is a format change. Not built |
| A macro that declares the prost type and its conversion | Chosen. A field is one line. It destructures the in-memory type, so a field without a tag does not compile |

Every variant of a `oneof` is a message, even a unit or a single integer. It costs two bytes, and lets any variant gain fields.

**Unknown record fields are dropped by an older leader that rewrites the record.** Keeping them looks safer and is not: the older leader changes the fields that the new one was derived from, and the newer leader cannot tell a kept value from a current one. An absent field says "an older release wrote this", which it must handle anyway. A field that must not be lost raises the record's version byte.

**Unknown enum values are errors**, except for three observed states. Skipping a whole update would let a node report a revision that it had not applied.

## The data path

Prost computes the length of each nested message at each level, and a write is deeply nested, so the four frequent messages got fixed headers. The tagged form of them was not measured. Median of 20,000 batches of 32, three alternating runs, on a 32-core machine with a load average of 20:

| Message | postcard: bytes, encode, decode | fixed: bytes, encode, decode |
|---|---|---|
| Write | 39, 100 to 102 ns, 103 to 106 ns | 73, 28 to 30 ns, 40 to 45 ns |
| Commit | 27, 55 ns, 47 ns | 49, 17 to 19 ns, 19 to 21 ns |
| Acknowledgement | 19, 36 to 37 ns, 27 ns | 33, 17 to 18 ns, 16 to 18 ns |
| Barrier | 13, 23 to 24 ns, 23 to 24 ns | 17, 13 to 15 ns, 18 to 22 ns |

A 4 KiB write and its acknowledgement grow by 48 bytes, 1.2%.

## Checksums and the digest

The checksum is added below the election and the log, so it covers every key, and conditions compare values with it. It is in hexadecimal, so that `etcdctl get` stays readable and release 0.1.0 prints a sensible `format`.

A checksum cannot show a missing record. A count in the cluster record would miss an outdated value and the event log. The sum of all checksums is in `head` instead, which every transaction writes anyway. The leader keeps each key's checksum to update it. It cannot name the missing key; a Merkle tree could, and the remedy would be the same.

**redb's integrity check is not enough.** redb has two commit slots. If the newer one's pages are damaged it falls back to the older without an error, because that is what a torn commit looks like. Two-phase commit turns that into an error, but the bit that selects the slot has no checksum, and in that mode redb trusts it. Either way one flipped bit undoes an acknowledged transaction, with valid checksums and a valid digest. Each transaction is therefore followed by an empty commit, so that both slots hold it. That is a second sync, as two-phase commit would be. Without it the test of damaged files fails.

A zero-length file was a new store to redb. The file is now created under another name and linked, so an empty one is damage.

## The migration

etcd allows 128 operations in a transaction, so the conversion cannot be one.

| Option | Outcome |
|---|---|
| Convert each record when it is next written | Both decoders stay for ever, and most records never get a checksum. Not built |
| Convert in place, in batches | After a crash the log of format 1 applies to records of both formats. Not built |
| Copy to other keys, switch, delete | Chosen. The store holds both copies for a moment |

If the migration claimed the store at once, one upgraded standby would depose a running leader of 0.1.0 for good. So it waits until that leader's heartbeat has stopped. 3,233 records on etcd 3.4.23 took 2.9 s from the controller's start, 2 s of it that wait (debug build, loaded machine).

## Conversion of the control store

The first controller of a later release that finds a store of release 0.1.0 converts it. It first converts every record in
memory, and leaves the store untouched if one is invalid. It then writes the new records beside the old ones, switches
to them in one transaction, and deletes the old ones. After a crash any controller continues. It waits while a
controller of release 0.1.0 leads. That release cannot read the store afterwards.
