# A migration's or a cascade's change of a copy reaches a merging consumer (open)

**Found by** an independent test. A subscriber merged two cells with `origin = none`. A backfill of the old copy overwrote its current row, and a global deletion's cascade in the old copy deleted a row that the owner still had.

**Cause.** Those changes happen in the application's own transaction, beside those of residents. A replication origin belongs to a session, so no trigger can give one to a single row, least of all after the write.

**Options, none of them built.**

- Refusing `cellshift migrate` and global deletions while a cell has a copy and such a slot. A crowded cell always has a copy, so that would refuse every deployment.
- Skipping the copy's rows in a migration. A later constraint of that migration would fail on them.
- A logical message that names the copy's rows. No stock consumer would read it.

**Test.** `purge/migration-of-old-copy-reaches-merging-consumer` and `purge/global-deletion-of-old-copy-reaches-merging-consumer`, both expected failures.
