# An earlier release's `hide_unowned` forced a policy on the table's owner

**Found by** the author of `hiding-forces-later-policy.md`, as a limit of that fix.

**Symptom.** After an upgrade from `54ffe4b`, a migration added a policy, its backfill updated no row, and it dropped the only copy of the values.

**Causes.** Those releases did not record that FORCE is Cellshift's. Their event trigger also lacks the tag `CREATE POLICY`, and both documented ways to replace it, `cell add` and `create_event_triggers()`, did nothing because a trigger of that name existed. An upgraded cell therefore never got `cellshift_view_refresh` either.

**Fix.** The policy `cellshift_allow_all` shows that Cellshift has enabled row security, so the upgrade records each forced table that has it, once. So does the installation in an isolated database. Both commands now compare the tags.

A table that already has a policy of the application is ambiguous: its FORCE can be the application's too, and removing it would expose rows. It stays, and `cellshift migrate` refuses to start until the operator has run one of two printed statements. It also refuses while a recorded table is on a cell without the current event triggers.

**Wrong guess.** That the `xmin` of the table's `pg_class` row shows a later FORCE. The `ENABLE ROW LEVEL SECURITY` that precedes any policy replaces that row as well.

**Cost and limits.** One manual step for an ambiguous table, whose owner is filtered until then, as under the earlier release. An application that ran FORCE before the upgrade, and creates its first policy after it, must repeat FORCE.

**Test.** `upgrades/hide-unowned-of-earlier-release-forces-policy.sh` and `TestUpgradeAdoptsForcedRowSecurity`.
