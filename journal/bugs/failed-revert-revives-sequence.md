# A failed attempt made the target's `tenant` sequence usable

**Found by** an independent test. The controller died in a revert's attempt. A stale client on the old cell then got the same numbers as the owner's clients, also after `move abort`.

**Cause.** The attempt set the target's position before the decision, and a failure restored only the source's.

**Fix.** The attempt saves the positions on the target, in `cellshift.exhausted_sequence`, and the activation restores them with the function that an unseal uses. No failure path needs an undo step.
A move that changes the options of the target's sequence also exhausts it again after the `RESTART`.

**Cost.** Two statements on that small table in each activation: 12 to 14 µs for a tenant without sequences.

**Test.** `test/bugs/sequences/failed-revert-revives-exhausted-sequence.sh`. The proxy of `late-setval-rewinds-tenant-sequence.sh` now delays the new message.
