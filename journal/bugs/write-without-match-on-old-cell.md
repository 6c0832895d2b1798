# An unguarded write without a match succeeds on the old cell

- Found by: the independent check of the documented limits.
- Symptom: after the purge, a stale direct connection's `UPDATE` or `DELETE` of the tenant's row reports 0 rows, and the owner never gets it.
- Cause: the fence is a row trigger, and no row fires it.
- Not fixed. This is an argument, and nothing was built. Take `DELETE FROM proj WHERE id = 77` from a session that names no tenant. In one history, the departed tenant has inserted row 77 on its owner after the purge. In the other, a resident deletes a row that does not exist.
  The old cell has the same data, session and statement in both, and must refuse the first and accept the second. So no trigger, policy or rule can be right in both.
- Rejected: a statement trigger that refuses every write without a match would refuse the residents' ordinary writes forever. Parsing `current_query()` for the tenant's key covers only statements that name it.
- A session that names its tenant, through a router, `check_owner` or the `direct` package, is refused.
- Test: `direct-clients/direct-write-without-match-succeeds-on-old-cell`, an expected failure.
