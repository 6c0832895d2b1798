# The rows of a short-lived partition returned after the cutover

**Found by** an independent test. The source created a partition and dropped it between two checks of the catalog. A round had copied its row to the target's default partition, where it stayed.

**Cause.** The fingerprint counts dropped partitions, but is read only after the digest has changed. The digest covered only objects that exist, so it had its old value again.

**Fix.** The digest includes the rows of `cellshift.attached_partition`, which are never deleted.

**Rejected.** With the catalog version in the digest, any DDL, also on a `local` table, would end a cutover's attempt.

**Cost.** Each check of the catalog scans that table, which has one row for each attachment: 3 to 8 ms for 10,000 rows on a loaded machine.

**Test.** `test/bugs/migrations/short-lived-partition-revives-rows.sh` and `TestRevertedAttachmentChangesDigest`.
