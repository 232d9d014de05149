# Which low-level code comes from crates

Hand-written protocol code is replaced where a maintained crate does the same job.

| Code | Decision | Reason |
|---|---|---|
| Netlink messages and attributes | `netlink-packet-core` | The same bytes, without layouts of our own. The fuzz test still covers the loop over a reply |
| `sock_diag` requests and replies | `netlink-packet-sock-diag` | It replaces three structures, and the conversion of addresses and ports |
| Routes | kept | The agent copies a route with attributes that it does not interpret, and a typed parser could reject those. `netlink-packet-route` 1.0 also needs another major version of `netlink-packet-core` than `netlink-packet-sock-diag` 0.5 |
| Notifications to systemd | kept | `sd-notify` 0.5.1 sends on a blocking socket, and does not support an abstract address in `NOTIFY_SOCKET` |
| The etcd client | kept | `etcd-client` needs `protoc` to build. The hedging of requests across endpoints would remain ours |

The store and the control stream now share the schemas of the types that both carry (`stored_schemas`). The two declarations had the
same tags, so no byte changed. A field that only the store needs belongs to the enclosing record, such as `StoredVolume`.
