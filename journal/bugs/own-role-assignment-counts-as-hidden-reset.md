# A client's own assignment of the role counted as a hidden reset

**Found by** an independent test of [the check of the restricted role](hidden-role-reset-lifts-guard.md).

**Symptom.** A pipeline with `SELECT set_config('role', 'none', true)` failed with `0A000` at a later call of a function that only assigned a custom setting.

**Cause.** Only the assigning statement was exempt from the check, but the role stays until the next request.

**Fix.** Once a statement assigns the role `none`, by a constant or a parameter, the rest of its request is not checked.

**Cost.** None.

**Test.** `test/bugs/access/own-role-assignment-counts-as-hidden-reset.sh`.
