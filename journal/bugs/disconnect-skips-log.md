# A changing call was not logged if its client disconnected

**Found by** a model that tested the patching part: `patching/disconnect-skips-audit-log`.

**How it showed.** 20 cordons took effect without a line in the log.

**Cause.** The line followed the response, and the server drops the handler with the connection.

**Fix.** A changing call runs in its own task, which logs its real status.

**Tests.** `audit_log::call_is_logged_although_its_client_disconnects_before_the_response`.
