# Created rows were taken from their users, or failed a move

**Found by** a tester of the fix for unreferenced shared rows.

**Symptom.** A purge deleted a created row that a neighbour referenced with `dangling: true`. One that a `local` row referenced blocked the move. A created immutable row was first not compared with the target's row of its key, then compared without regard to `compare`, and failed a revert if the other cell had its unique value.

**Cause.** The search for a row's users read only the references that force one owner. The copy of created immutable rows had its own rules for equality and collisions.

**Fix.** Every referrer other than a descendant counts as a user. The comparison omits what a `compare` omits. An immutable row whose unique value the target has under another key is left on the source with a warning, because neither row can be changed or deleted; a reference to it still fails the move.

**Cost and limits.** A later reference to such a row fails on its foreign key, or dangles.

**Test.** `shared-rows/purge-deletes-created-row-that-neighbour-uses.sh`, `sharing/created-*.sh` and `shared-rows/unused-immutable-row-prevents-revert.sh` in `test/bugs`.
