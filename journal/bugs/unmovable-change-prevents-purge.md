# A resident's write prevented every purge

**Found by** an independent test. After a move, a resident referenced the tenant's `shared` row, or transferred a row to it after a remap. Each audit then ended `interrupted`, and the purge needed a waiver.

**Cause.** Both writes end reverse replication, and only a collision selected the audit without rounds.

**Fix.** An unmovable tenant and an unmappable key select it too, also while the job starts. As after a collision, the first audit is interrupted, and its repetition preserves the differing rows and ends.

**Cost.** None.

**Tests.** `test/bugs/purge/resident-reference-to-shared-row-prevents-purge.sh`, `transfer-after-remap-prevents-purge.sh`.
