# A fenced program returned after 16 later takeovers

**Found by** a model that tested the hosts part: `hosts/fenced-program-returns-after-16-takeovers`.

**Symptom.** A frozen program was admitted again after its successor had run 20 times, and overwrote newer data.

**Cause.** A host's record kept only the latest 16 fenced identifiers.

| Option | Result |
|---|---|
| Keep all | A crash loop grows the record without bound |
| Omit those that closed their connections | A running program closes them too |
| Order identifiers by their creation time | One wrong clock locks every later program out |
| The initiator says that it was admitted before | Chosen for the library. A kernel cannot |

**Fix.** The library sets a reserved byte of its Connect once the subsystem has admitted it, and the UUID version of its identifier shows that it does. Such a candidate is never admitted, so the record may drop these identifiers, once every node reports that byte. It drops no other one.

**Cost.** After 4,096 fenced boots of the agent or programs with an older library, a new one is refused until the host is deleted. `status` says so.

**Tests.** `fenced_initiator_is_refused_after_40_later_takeovers`, `record_that_is_full_of_fenced_boots_admits_only_a_program_that_needs_no_entry` and `host_says_that_it_was_admitted_before_only_to_the_subsystem_that_did`.
