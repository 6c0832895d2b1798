# A resident's immediate constraints stopped an import

**Found by** the independent check of the documented limits.

**Cause.** The check of a row with an absent parent is a deferred trigger, which takes a lock that excludes movers. Under `SET CONSTRAINTS ALL IMMEDIATE` it ran at once.

**Fix.** The fence sets its own constraint to `DEFERRED` before it queues the check.

**Still open** if that command follows the write. The trigger could queue itself again, but a client that has checked its constraints then gets a refusal at commit, which `test/links` excludes.

**Test.** `references/immediate-constraints-of-resident-stop-move.sh`, `TestRowIsCheckedAtCommitUnderImmediateConstraints`; `early-constraint-check-of-resident-stops-move.sh` is expected to fail.

**A further design, not built.** The check could reserve only the absent parents' keys, as an insert of those parents does. A lock on a key's digest is safe only while no mover is claiming keys, so a busy import would still be stopped. The probe that replaces it needs the key's hash for the child's columns, and neither covers a parent that an old copy has.
