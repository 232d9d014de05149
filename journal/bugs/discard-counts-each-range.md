# A discard counted once for each range against `max_iops`

**Found by** a model that tested the hosts part: `hosts/multi-range-discard-counts-as-many-requests`.

**Cause.** Each range is a request of its own to replication.

**Fix.** Further ranges are marked as continuations. They follow the first at once, and use none of the limit.

**Tests.** `further_ranges_of_a_discard_are_continuations` and `discard_with_many_ranges_counts_as_one_request`.
