# Host agent: discovery in user space

**Problem.** The kernel must be told about each new node before a volume can move there, and about each departed one, without a namespace ever losing its last path.

| Option | Evidence |
|---|---|
| nvme-cli's persistent discovery with udev rules | Only adds connections, and follows one discovery controller for each command. Read, not run |
| nvme-stas | Can disconnect, but is not in Debian 12. Not run |
| A kernel discovery controller, with uevents and ioctls | A second implementation of discovery failover, testable only in a guest. Not built |
| The client library's discovery, plus writes to `/dev/nvme-fabrics` and sysfs | Chosen: one implementation, and tests need only a directory tree |

The kernel creates controllers under one lock, so the agent exchanges ICReq and ICResp with a node first. A TCP connection alone would not do, because a frozen process still accepts one.

An unlisted controller that holds a namespace's last path is kept for ever, even if the volume was detached. The agent cannot tell that from an outdated log, and the wrong guess would delete a mounted device.

sysfs has no volume names, so the target puts the name in the vendor-specific bytes of Identify Namespace. Asking the controller instead would have needed credentials on every host.
