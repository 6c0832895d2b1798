# A second loss of a restored row was not preserved

**Found by** a tester.

**Symptom.** The owner lost two updates of one row in two restores. The repair overwrote the second value, and `move restore` reported the first as restored.

**Cause.** A key had one record for each epoch, which kept its first image and its final state.

**Fix.** A record that is decided or explained gets another digest when its key has a new image, so both are stored.

**Cost.** Only the latest image of a key can be restored by command. Earlier ones are listed as `superseded`.

The first script still failed on PostgreSQL 15, because [a round replaced the row before the audit](round-replaces-lost-write.md).

**Test.** `test/bugs/recovery/second-loss-of-restored-row-is-not-preserved.sh`.
