# Not reproduced: a store opened as "newer than both copies of the catalog"

**Found** by a model, once, in a trial of larger frames ([bounded-waits.md](../bounded-waits.md)), in `transient_and_lasting_errors_of_any_access_lose_nothing`.

**Attempt.** That test and `store_matches_the_model_across_crashes` passed seeds 1,000 to 3,999 of 0.4.0. The trial's code was never merged in that form, and the cause is unknown. The error changes nothing on the disk.
