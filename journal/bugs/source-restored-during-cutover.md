# A source that was restored during a cutover was confirmed

**Found by** the maintainer, while writing the model of a server's confirmation (`spec/confirmation.pml`).

**Symptom.** The target is cut off between the commit and the activation, and the source is restored from a copy of its files. The controllers confirmed the source.
It passed `check_owner` with old rows and acknowledged an insert, which was lost when the target returned and was activated.

**Cause.** The confirmation waited only for rows whose correction is a seal. While a cutover is open, the source's correction is to wait, because a voided attempt
unseals it rightly. "Nothing to correct yet" counted as "correct".

**Fix.** An unseal records its attempt in the row. An owning row without that record, while the attempt is undecided or committed, withholds the confirmation.
A row whose timeline is unconfirmed does not, since it refuses the tenant by itself.

**Tests.** `test/bugs/recovery/source-restored-before-activation-accepts-write.sh` fails without the fix. The model's guards `CHECK_COMMITTED` and `CHECK_UNDECIDED` are the fix; only the model covers the second.

**Cost.** After such a restore the whole cell refuses direct clients until the target returns or is removed. After a crash in an attempt's first steps, it does so until the attempt's timeout.
Sealing only that tenant would serve the neighbours sooner, but a later rollback would have to undo a forced seal; that was not tried.

**A wrong guess.** The first script killed the target. A restarted target cannot activate, so the tenant was rolled back, and the insert survived.

Routers had [the same gap](router-trusts-source-before-activation.md).
