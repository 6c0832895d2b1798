# An exchange between two moving tenants blocked or failed both moves

**Found by** the independent check of ownership.

**Symptom.** Two tenants that moved to one cell exchanged unique values, and both moves waited for ever. An exchange of parent rows failed them after 30 s.

**Cause.** Each round collided with the other's outdated copy and rolled back, including the changes that the other was waiting for. A parent's key stayed claimed until a round had succeeded.

**Fix.** Such a round bisects the keys that the target has, commits those that do not collide, and evicts the rest. It spools them first, because a key from a listing is not in the log. Once the copy is complete, it also releases the claims that no row has or names. The round still checks its references, since its repetition no longer lists a departed parent's descendants.

**A gap of this fix,** found by its independent check. If neither move was paused, one could release a key between the other's collision and its search for the key's tenant, and the collision counted as permanent (`references/concurrent-exchange-of-parent-rows-fails-move`). It is now retried, and the 30 s start again after each applied round.

**Rejected.** Evicting all of the round's rows is simpler, but an old copy would lack them for as long as the other move is paused.

**Cost and limits.** The copy lacks the colliding rows until the other move has caught up; after 64 bisections, whole parts are evicted. A move that needed a parent key [still failed](parent-key-of-paused-move.md) if the other move was paused or copying for 30 s.

**Test.** `exchange-of-parent-rows-fails-move.sh` and `exchange-of-unique-values-blocks-both-moves.sh` in `test/bugs/ownership`.
