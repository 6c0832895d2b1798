// Package fence installs and operates the schema cellshift in a cell's database. Its triggers let only the owning cell
// accept a tenant's writes, from any connection, and log the keys that an exporting tenant changes.
//
// The logic is in the embedded SQL files, because it must run in the writer's own transaction: a check in a router or a
// controller can be paused after it has passed. docs/internals/fence.md is the reference, and spec/ has the models.
//
// # States
//
// Each cell has one row per tenant in cellshift.ownership. A tenant without a row is a new sign-up, and counts as active.
//
//	source:  active --BeginExport--> exporting --Freeze, Seal--> sealed
//	                <--EndExport---            <----Unseal------
//
//	target:  foreign or sealed --BeginImport--> importing --MarkDrained, Activate--> active or exporting
//	                           <--EndImport----
//
// Only active and exporting accept the tenant. After a cutover the two cells swap roles: the new owner exports, and the
// old copy is an import until its purge makes the tenant foreign.
//
// # Invariants
//
// At most one cell accepts a tenant's writes. The source commits its seal before the authority commits the route, and only
// that route permits [Activate]. [Unseal] needs proof that the attempt can no longer commit: the authority's abort, or an
// abort record on the target ([RecordAbort]), which excludes the activation. No step relies on a clock or on a router.
//
// Every committed write of an exporting tenant is logged. The trigger emits the row's key as a transactional logical message,
// so the write and its message commit or roll back together. A mover copies the row's current version, so a message that is
// repeated, or names another tenant's row, costs only time. Where the tenant is uncertain, the trigger logs for every exporting one.
//
// No such write commits between a freeze and its seal. Each row takes the tenant's advisory lock in shared mode, and reads
// the state only afterwards. [Freeze] takes that lock exclusively, so the drain sees every earlier write, and a later one finds
// the seal. The freeze is a lock and not a state, so it ends with the mover's connection. A transaction caches nothing,
// because a rollback to a savepoint releases the lock.
//
// A late call has no effect. Every change of state is a compare-and-swap on the state, the route's epoch, the attempt and the
// generation of the mover's [Lease], and is idempotent. A caller whose outcome is unknown therefore repeats the call.
//
// A server that may have lost a seal trusts none of its states. A restored disk cannot be told from one after a crash, so after
// each start or promotion the cell waits for [ConfirmServer], and meanwhile serves only routers that have checked their route.
// This is why the row triggers stay enabled on a cell without a move.
//
// # The path of a write
//
// An AFTER ROW trigger tries these in order. Each only accepts a write that the next would accept too.
//
//  1. No row on the cell is fenced, and foreign keys tie the row to the root table (fenced_rows.sql).
//  2. The write changes no owner, key or link, and a Bloom filter proves that its tenant is active (shortcut.sql, filter.sql).
//  3. The same write of an exporting tenant is locked and logged (exported_rows.sql).
//  4. The general path resolves both row images, and handles every other case (general_path.sql, guard.sql).
//
// The flags and the filter of the first two are constants in cached plans, because a query per row would cost more than the rest.
// Replacing their function invalidates those plans, and a transaction processes invalidations when it locks a table for writing.
// Only a transaction that already has such a lock can miss a change, so a move waits for those before it copies a row.
// A seal cannot wait like that. It advances a sequence instead, which has no snapshot (export_generation.sql).
//
// A row's tenant can depend on other rows, which concurrent transactions change. These files keep the result right:
//
//   - edges.sql logs each parent that gets another tenant or key, and the mover then examines its descendants.
//   - old_snapshots.sql covers a REPEATABLE READ transaction that has missed such a change.
//   - claims.sql and key_zones.sql keep a neighbour's rows away from the parent keys of an import.
//   - boundary.sql records new references between tenants, and assignments.sql gives shared rows a tenant.
//
// # Generated code
//
// Go describes each table as JSON (definition.go), and the server generates its trigger function (trigger_function.sql), so that an
// event trigger can regenerate it inside a migration's transaction. testdata/golden has the output. A session compiles one
// function per table, and visits every cached plan when any table is analyzed. So that function only passes columns on, to
// functions that are named by the hash of their source and that tables therefore share.
//
// The triggers run as the cell's role, and the cheapest of their functions with the writer's search_path. Those must qualify
// every name, including each operator.
//
// # Installation
//
// [Install] compares the cell with the tenancy file, and repairs one table per transaction. An upgrade replaces the static
// functions first, so they must keep serving the trigger functions of every earlier release. sql/features has the functions
// that a cell gets only if its tenancy file needs them.
//
// A conn argument is a session from pg.Connect with no open transaction.
package fence

const (
	// MessagePrefix is the prefix of the logical messages that carry changed keys.
	MessagePrefix = "cellshift"
	// Publication is the empty publication through which pgoutput sends the messages.
	Publication = "cellshift"
)
