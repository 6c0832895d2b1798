# Webhooks omitted phases, and a watch outlived its member's quorum

- **Found by** the review of admitted limits, from the code.
- **Causes:** a transaction queued one event, although it can change the phase several times. The mirror's watch did not require a leader, so a partitioned member of an external etcd kept it open and silent.
- **Fix:** one event for each change, with an index. The watch requires a leader, and the mirror is reloaded when it ends.
- **Tests:** `TestEachPhaseOfOneTransitionGetsAnEvent`, `TestWatchEndsWhenItsMemberHasNoLeader`.
