# A volume that waited for retired nodes said that it was copying

**Found by** a model that tested the known part.

**How it showed.** Two nodes were retired and off, and the third returned empty. The message named neither of the two.

**Cause.** The message for a restoring target ignored absent members until the target reported that no source exists.

**Fix.** It names them.

**Tests.** `deltas::volume_whose_survivor_returns_empty_names_the_retired_nodes_that_it_needs`.
