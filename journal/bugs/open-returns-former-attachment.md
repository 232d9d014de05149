# `open_volume_by_uuid` returned a former attachment

**Found by** a model that tested the hosts part: `hosts/open-volume-returns-former-attachment`.

**Cause.** Any path counted, even the inaccessible one of a node that had not seen the detach. The choice among a UUID's attachments followed the order in which nodes had reported them.

**Fix.** Opening takes the attachment with the highest NSID among those with a usable path.

**Cost.** Opening an unavailable volume waits, as its first request would.

**Test.** `former_attachment_that_an_outdated_node_reports_is_not_opened`.
