# Identities, rotation and version negotiation

**Problem.** Every link needs mutual TLS in which a node cannot act as another node or as an operator, and
certificates must be replaceable without stopping I/O.

## Where the identity lives

| Option | Verdict |
|---|---|
| DNS name, checked by the stock verifier | Ties a certificate to an address. Operators' certificates have no DNS name, and node names need not be valid DNS labels |
| Common name | Deprecated for naming, and external CAs rewrite it |
| URI subject alternative name | Chosen. It needs a custom server verifier of about 20 lines, which still calls the stock chain verification. DNS names stay available for browsers |

Operator certificates lack `serverAuth`, so they cannot serve even if an identity check were missed.

## Reloading

| Option | Verdict |
|---|---|
| Rebuild the rustls configurations on a change | Every owner (shards, control stream, HTTP server, HTTP client) needs its own swap logic, and reqwest takes its configuration once |
| Check the files during a handshake | Puts file I/O on a data-path thread |
| inotify | Misses the symlink swaps of mounted secrets unless directories are tracked too |
| One thread compares the files' bytes every second; resolvers and verifiers read an `ArcSwap` | Chosen |

Session resumption is off. A resumed session skips certificate verification, so it would admit a peer whose
CA had been removed. Links are long-lived, so full handshakes are rare.

## Revocation

A revocation list has to be distributed to every machine just like a CA bundle, and adds an expiry of its
own. The three-step CA rotation is needed anyway and also revokes, so it is the only mechanism. The cost is
three distribution rounds instead of one, and established connections survive until a restart.

## Versions

Each side sends a fixed 16-byte preamble with a version range, without waiting, so negotiation adds no round
trip of its own. ALPN was rejected because loopback links have no TLS.

## Wrong guesses

- The first certificate tool signed one certificate at a time and left the bundle to the operator. Rotation
  then took manual concatenation for every identity. The directory now derives each bundle from its state.
- Identity names first allowed a leading dot. Once names became directories, `node/..` was a path.
- rustls deprecates its ring provider for lacking post-quantum key exchange. It stays because it builds with
  a C compiler alone and is small, which matters for `cargo install`. aws-lc-rs was not measured.

**Which volumes a node may reach.** Any authenticated node could open a session on any volume, or scan it. Allowing
only the record's target would make every switchover wait until each member has the new record, which puts the
controller's streams inside the pause. A new target was a full member in the previous record, so full members may claim
another epoch, and only the target the current one. Appends are bound to their session's connection already, and skip the check.

## Which volumes a node may reach

Any authenticated node could open a session on any volume. A replica now serves only the volume's members, by its own record. Requiring the target of that record would make each new target wait until the replica has the new record, inside the pause, so any full member may claim another epoch. The cost of the check was not measured by itself.
