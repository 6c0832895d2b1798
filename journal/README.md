# Journal

Each file records one design decision: the problem, the options with their measurements, and what failed. An entry describes the code of its time, with that time's package names;
[docs/](../docs) describes the present product. [bugs/](bugs) has the notes on single bugs.

## Copy, rounds and purge

- [The automatic purge](automatic-purge.md)
- [Capture by key, or by row image](capture.md)
- [What bounds a chunk](chunk-bounds.md)
- [The copy audit](copy-audit.md)
- [The order of copy and verification](copy-order.md)
- [What DDL costs a running move](ddl-during-a-move.md)
- [Index builds after the load](index-builds.md)
- [Progress and plans](progress.md)
- [The WAL of a purge](purge-wal.md)
- [How a transfer recognises the rows that it has written](rows-of-own-transaction.md)
- [The round ledger](round-ledger.md)
- [The round loop](round-loop.md)
- [The interval between rounds](round-pacing.md)
- [Slow rounds](slow-rounds.md)
- [A snapshot per chunk, or one snapshot](snapshot.md)
- [Copying chunks from a standby](standby-copy.md)
- [A direct `check_owner` refuses on every standby](standby-direct-reads.md)
- [Query plans after a move](statistics.md)
- [The throttle holds a steady rate](steady-throttle.md)
- [Streaming of large transactions](streamed-transactions.md)
- [Preparing a target](target-preparation.md)
- [The commit probe as the throttle's only signal](throttle-probe.md)
- [The throttle follows the routers' latency](throttle.md)
- [What the throttle charges](throttle-accounting.md)
- [Updates in place](update-in-place.md)
- [The kernel's writeback](writeback.md)
- [Reading the source in physical order](physical-scan.md)
- [Loading a table in tiles](tiled-load.md)
- [Freezing during the copy](freezing.md)

## The cutover

- [What stalls a tenant after the flip](after-the-flip.md)
- [Back-pressure](back-pressure.md)
- [The cutover at peak load](cutover-at-peak-load.md)
- [The cutover's limits on a slow link](cutover-limits.md)
- [Modelling the cutover](cutover-model.md)
- [A cutover over a slow link, and the total pause](cutover-over-a-slow-link.md)
- [The cutover's pause](cutover-pause.md)
- [Seven round trips](cutover-pipeline.md)
- [A delayed standby and the pause](cutover-standbys.md)
- [A sealed tenant without a quorum](cutover-tie-break.md)
- [Whom a cutover waits for](cutover-waits.md)
- [Commits that count as durable](durable-commits.md)
- [Orphans block a cutover until they are declared](orphans-block-a-cutover.md)
- [A role that gains access after a cutover](roles-after-a-cutover.md)
- [Sequences at a cutover, and the purge's searches](sequences-and-purge-searches.md)
- [Bulk work yields to a cutover](yielding.md)
- [A window and a hook for one cutover](cutover-permission.md)

## The fence and roles

- [The application's expressions, and rows that the target refuses](application-expressions.md)
- [A role without superuser for each cell](cell-role.md)
- [The fence's cost for a neighbour](fence-cost.md)
- [The write fence's CPU time](fence-cpu.md)
- [An exported write without a state query](fence-export-generation.md)
- [The fence's generator](fence-generator.md)
- [Keeping the fence correct across migrations](fence-migrations.md)
- [How an old snapshot learns that the tenant has moved](fence-old-snapshots.md)
- [Sharing the fence's plans among tables](fence-shared-plans.md)
- [A smaller trigger, and one copy of its rule](fence-trigger-size.md)
- [Open questions of a draft, and the first `cell add`](first-cell-add.md)
- [A session without a tenant has no privileges](guarded-roles.md)
- [Parents that row security hides from the fence](hidden-parents.md)
- [Hidden rows must not swallow a write](hidden-rows.md)
- [Keeping neighbours away from an import's parent keys](key-claims.md)
- [Key zones](key-zones.md)
- [SQL that decides ownership](ownership-sql.md)
- [Refusing a rule change while a cell holds a copy](rule-change-guard.md)
- [Only trusted roles' code runs as the cell's role](trusted-owners.md)
- [What the fence costs a session](fence-session-memory.md)

## The router

- [One catalog version, and one analysis for all routers](catalog-version.md)
- [Connection shares](connection-shares.md)
- [The reader asks whether a custom setting exists](foreign-custom-settings.md)
- [Delivering a route change to 200 routers](route-distribution.md)
- [The router's data path](router-data-path.md)
- [The router's event loop is removed](router-event-loop.md)
- [Keeping the clients of a pooled connection apart](router-hand-over.md)
- [A lightly loaded router](router-light-load.md)
- [Where the router's responses differ from a direct connection's](router-protocol-differences.md)
- [The read guard](router-read-guard.md)
- [The parts of a router session](router-session-types.md)
- [Reads from standbys without a token](router-standby-reads.md)
- [Transactions that span a flip without having written](router-transaction-replay.md)
- [Every hand-over seeds random()](seed-at-hand-over.md)
- [SQL that the router cannot read counts as a session lock](session-locks-of-dynamic-sql.md)
- [New code can read another client's custom setting](setting-reads-of-new-code.md)
- [The work of many routers, and the recovery from overload](work-of-many-routers.md)
- [One guard per transaction: the admission lock](admission-lock.md)
- [The application's own setting names the tenant](application-tenant-setting.md)
- [A router repeats a global write on the home](global-writes-on-the-home.md)
- [The size of a pool](pool-size.md)
- [Restarts of routers](router-restarts.md)

## Shared rows, global tables and references

- [Closure against concurrent writers](closure-races.md)
- [Closure of references](closure.md)
- [Declarations replace the tracking of creators](declarations-for-shared-rows.md)
- [Declarations instead of guesses](declarations.md)
- [One rule for links that change](ended-edges.md)
- [A global deletion runs only foreign key actions](global-deletion-rule.md)
- [Deletions of global rows](global-deletions.md)
- [Global tables](global-tables.md)
- [A model and a random test for links that change](link-model.md)
- [Keeping imported rows attributable](orphans-and-subtrees.md)
- [The reference scan of a large tenant](reference-scan.md)
- [Whatever removes a parent from the target lists its children](removed-edges.md)
- [One writer for each shared row](shared-rows.md)
- [Moves and shared rows of format version 2](upgrade-shared-rows.md)

## Keys and sequences

- [Finding collisions](collision-search.md)
- [A tenant key on two cells](duplicate-keys.md)
- [Remapping keys](remap.md)
- [A sequence for an existing column needs a declared bound](sequence-for-existing-column.md)
- [A share is the sequence's MINVALUE and MAXVALUE](sequence-limits.md)
- [Sequence shares](sequence-shares.md)
- [Sequences that no column uses](standalone-sequences.md)

## Failures and recovery

- [The authority: one record per tenant, and no lease that needs a clock](authority.md)
- [Handing over the work of a process that cannot reach a cell](handover-after-partition.md)
- [Controllers that return with an empty or old disk](lost-disks.md)
- [How a controller recognizes the disk of another authority](authority-id.md)
- [When a move gives up, and what it frees](resource-failures.md)
- [The remedy for a failed audit](restore-preserved-rows.md)
- [A cell that is restored to a time before a move](restored-cells.md)
- [A restored source fails closed for its shared tables](restored-source-fails-closed.md)
- [A moved tenant after a failover](reverse-export-failover.md)
- [Verification across failovers](verification-across-failovers.md)
- [A job that crashes its mover](mover-crashes.md)

## Other decisions

- [Coexistence with other tools on a cell](coexistence.md)
- [Text in databases that are not UTF8](database-encodings.md)
- [Running real servers for tests and `local up`](local-cluster.md)
- [Migrations while copies exist](migrate.md)
- [The order of a migration's runs](migration-order.md)
- [Comparing what clients can observe](schema-comparison.md)
- [Provisioning a cell](provisioning.md)
- [Listing the fleet's processes](process-list.md)
- [Keeping an operator's edits of a draft](tenancy-draft-edits.md)

## Independent checks and measurements

- [The baseline](baseline.md)
- [The duration of CI](ci-duration.md)
- [Intermittent tests](intermittent-tests.md)
- [Every full run of CI](ci-runs.md)
- [The independent cases, run on 5283d7e7](independent-cases.md)
- [What the documents promise since b444a288](promises-since-b444a288.md)
- [What the fixes cost](cost-of-fixes.md)
- [The fault harness](fault-harness.md)
- [The published figures](figures.md)
- [The first move of a real application](first-hour.md)
- [History checker and benchmark method](history-checker.md)
- [Independent check of the tenant's boundary](independent-check-boundary.md)
- [Independent check of the cutover](independent-check-cutover.md)
- [Independent check of the fence, the cell's role and migrate](independent-check-fence.md)
- [Independent check: an hour on separate machines](independent-check-final.md)
- [Independent check of the cached read guard](independent-check-guard.md)
- [Independent check of links, chunks, failover, restoration and global tables](independent-check-links.md)
- [Independent check of the pipelined cutover, transfers between tenants and standby copies](independent-check-pause.md)
- [Independent check of connection shares, replays, error classes, restores and global tables](independent-check-resources.md)
- [Independent check of the router's sessions and replay](independent-check-router.md)
- [Independent check: no move loses or changes a row](independent-check-rows.md)
- [Independent check of key zones, reference checks and removed edges](independent-check-zones.md)
- [An independent check of the promises](independent-check.md)
- [A move of an hour](long-run.md)
- [200 routers on an idle machine](many-routers-on-an-idle-machine.md)
- [A newcomer follows the manual](newcomer-test.md)
- [The CPU cost of a move](move-cost.md)
- [Separate machines](separate-machines.md)
- [The work before and after the copy](serial-work.md)
- [The cost of a small tenant](small-tenants.md)
- [Moving 50 GB on one machine](stand-in.md)
- [Where the time goes](where-the-time-goes.md)
- [Details of deployment, recovery, privileges and the throttle](details-for-operators.md)
- [Details of tenancy rules, references, sequences and preflight](details-of-tenancy.md)
- [Details of the move's mechanisms, the router and the tests](details-of-mechanisms.md)
- [Fixes by version](fixes-by-version.md)
