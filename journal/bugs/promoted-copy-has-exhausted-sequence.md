# A promoted old copy has exhausted `tenant` sequences

**Found by** a review, and reproduced by an independent test. After `move revert --accept-lost-writes`, `nextval` of a `tenant` sequence fails with `2200H` until the operator calls `setval`.

**Not fixed.** Only the lost owner knew the position. `nextval` is in no log that the old copy receives, so any position that Cellshift could choose can repeat a number that a client has seen. The position of the cutover would even repeat those of replicated rows. The error is the only safe answer.

The same test saw the IDs from before a remap. Every revert restores those, as docs/collisions.md states.

**Test.** `test/bugs/recovery/promoted-copy-has-exhausted-sequence.sh` is an expected failure, and requires that no number repeats.
