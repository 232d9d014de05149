# A corrupt page that the leak collector met was not reported

**Found** by a model that read the code, and reproduced on the simulated disk.

**Cause.** The collector ended its attempt and told nobody, so the page's blocks had one copy fewer until something read them.

**Fix.** They are recorded as lost, as when writeback meets the page. Their repair starts the next attempt.

**Test.** `blocks_of_a_corrupt_page_that_the_leak_collector_meets_are_reported`.
