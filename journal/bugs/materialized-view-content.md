# A materialized view went back, or lost rows, at the cutover

**Found by** the independent checks of migrations and of the documented limits.

**Symptom.** A client read 3 and then 2 from a view. Under row security, the mover's refresh omitted the tenant or emptied the view.

**Cause.** A refresh counted as current for 30 s, and ran under policies that depend on the session.

**Fix.** The lifetime is gone. The target is refreshed after a round that follows the source's last refresh, and a step after the seal compares the view's `pg_class.xmin`, which a concurrent refresh changes too. A check during the drain would have left a gap before the seal. The refresh names the tenant for `hide_unowned`, and an application's policy refuses the move.

**Tests,** in test/bugs: `materialized-views/materialized-view-read-goes-back`, `materialized-view-of-hidden-table-lacks-tenant`, `view-refresh-under-row-security-empties-view`; `materialized-views/materialized-view-goes-back-at-cutover`.

**Cost and remainder.** One more round trip in the pause. Continuous refreshes delay a cutover. Policies on a table that only a view's function reads are not seen.
