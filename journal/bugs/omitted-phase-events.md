# Webhooks omitted phases, and a watch outlived its member's quorum

- **Found by** the review of admitted limits, from the code.
- **Causes:** a transaction queued one event, although it can change the phase several times. The mirror's watch did not require a leader, so a partitioned member of an external etcd kept it open and silent.
- **Fix:** one event for each change, with an index. The watch and every request require a leader, so the client tries another member.
- **Tests:** `TestEachPhaseOfOneTransitionGetsAnEvent`, `TestWatchEndsWhenItsMemberHasNoLeader`; under test/bugs/operator, `webhook-omits-phase-changes.sh` and `partitioned-etcd-member-stalls-controller.sh`, from the independent check of the operator's tools.
