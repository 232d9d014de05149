# A split write could end halfway

**Found by** models that tested the production and hosts parts: `production/overloaded-write-is-partly-written` and `hosts/dropped-large-write-is-truncated`.

**Symptoms.** A write that returned `Overloaded` ("not sent") had written its first part. A write whose future was dropped stopped after 4 MiB.

**Cause.** The caller's future submitted the parts, each as a request of its own.

**Fix.** The host's task splits requests (`client/src/requests.rs`), and checks the limit once, before the first part. It still stops a read whose future was dropped.

**Cost.** The host's task copies the parts of a split read, and may exceed the limit by three commands.

**Tests.** `split_write_at_the_request_limit_is_written_wholly_or_not_at_all` and `split_write_completes_after_its_future_is_dropped`.
