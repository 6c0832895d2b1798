# An isolated cell had no capacity

**Found by** the independent check of the operator's tools. An isolating move passed its target's `--capacity`. Without a superuser, it failed above 16 MiB, because the free space was unknown.

**Cause.** The checks read the record of the new cell, which has no capacity.

**Fix.** An isolated cell without its own shares the capacity of a cell on its servers, and their sizes add up. A copy of the number would count the disk twice, and miss the cells of earlier releases.

**Cost.** Isolated databases now count against their server's cell, so a move that passed can be refused.

**Tests,** under test/bugs/operator: `isolate-ignores-capacity-of-target.sh`, `isolate-without-superuser-lacks-capacity.sh`.
