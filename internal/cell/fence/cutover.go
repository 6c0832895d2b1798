package fence

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5"

	"github.com/cellshift/cellshift/internal/domain"
	"github.com/cellshift/cellshift/internal/pg"
	"github.com/cellshift/cellshift/internal/tenancy"
)

// FreezeOptions bound the time for which a freeze delays writers. The first two must be at least 1 ms.
type FreezeOptions struct {
	// LockTimeout bounds the wait for the writers in flight.
	LockTimeout time.Duration
	// IdleTimeout makes the server end the freeze, and its session, if neither Seal nor Release arrives.
	IdleTimeout time.Duration
	// AddsUnusedLockTimeout extends IdleTimeout by the part of LockTimeout that the freeze has not needed.
	AddsUnusedLockTimeout bool
	// StandbyTimeout, if not zero, makes Seal wait that long for the standbys, as WaitForStandbys does.
	StandbyTimeout time.Duration
	// Signal fires when the freeze has its lock, or has failed.
	Signal FreezeSignal
}

// Frozen is an open transaction that holds a tenant's lock exclusively. Call Seal or Release.
type Frozen struct {
	conn     *pgx.Conn
	lease    Lease
	attempt  domain.Attempt
	options  FreezeOptions
	isEnded  bool
	isSealed bool
}

// WarmCutoverPlans makes conn plan the statements of a cutover's steps. It changes nothing.
func WarmCutoverPlans(ctx context.Context, conn *pgx.Conn) error {
	if err := executeSQL(ctx, conn, "SELECT cellshift.warm_cutover_plans()"); err != nil {
		return fmt.Errorf("warm the cutover's plans: %w", err)
	}
	return nil
}

// AnnounceCutover makes routers read the tenant's row in each guard, and ends the tenant's transactions whose routers still omit guards.
// Without it, Seal does the same work inside the pause.
func AnnounceCutover(ctx context.Context, conn *pgx.Conn, tenant domain.TenantKey) error {
	// Admissions end with their server, so a lost commit is harmless. A delayed call must not queue behind the transactions of a later import.
	return wrapError("announce cutover", tenant, executeSQL(ctx, conn, "SET LOCAL synchronous_commit = off; "+formatCall("announce_cutover", tenant)+
		" FROM cellshift.ownership WHERE state = 'exporting' AND tenant = "+pg.QuoteLiteral(tenant)))
}

// Freeze waits for the exporting tenant's writers in flight, and makes new ones wait. Reads
// continue. It takes one round trip. After an error conn has no open transaction.
func Freeze(ctx context.Context, conn *pgx.Conn, lease Lease, attempt domain.Attempt, options FreezeOptions) (*Frozen, error) {
	if min(options.LockTimeout, options.IdleTimeout) < time.Millisecond {
		return nil, fmt.Errorf("freeze with LockTimeout %v and IdleTimeout %v: both must be at least 1ms", options.LockTimeout, options.IdleTimeout)
	}
	frozen := &Frozen{conn: conn, lease: lease, attempt: attempt, options: options}
	script := fmt.Sprintf("BEGIN ISOLATION LEVEL READ COMMITTED; SET LOCAL idle_in_transaction_session_timeout = %d; %s; %s",
		options.IdleTimeout.Milliseconds(), lease.formatCall("freeze", formatInteger(attempt), formatInteger(options.LockTimeout.Milliseconds())), options.Signal.getFireSQL())
	if options.AddsUnusedLockTimeout {
		script += fmt.Sprintf(`;SELECT set_config('idle_in_transaction_session_timeout',
			(%d + greatest(0, %d - 1000 * greatest(0, date_part('epoch', clock_timestamp() - statement_timestamp()))))::bigint::text, true)`,
			options.IdleTimeout.Milliseconds(), options.LockTimeout.Milliseconds())
	}
	err := executeSQL(ctx, conn, script)
	if err == nil {
		frozen.options.Signal = FreezeSignal{}
		return frozen, nil
	}
	if pg.HasCode(err, pgerrcode.LockNotAvailable, pgerrcode.DeadlockDetected) {
		err = fmt.Errorf("%w after %v", ErrFreezeTimeout, options.LockTimeout)
	}
	return nil, errors.Join(wrapError("freeze", lease.Tenant, err), frozen.Release(ctx))
}

// Seal commits StateSealed and ends the freeze, in one round trip. It returns ErrSuperseded if
// Unseal or a newer generation came first. After any other error the outcome is unknown.
// The statements in checks run in the same transaction, and prevent the seal if they fail.
func (frozen *Frozen) Seal(ctx context.Context, newOwner domain.CellName, checks ...string) error {
	if frozen.isSealed {
		return nil
	}
	if frozen.isEnded {
		return wrapError("seal", frozen.lease.Tenant, errors.New("the freeze has ended"))
	}
	seal := frozen.lease.formatCall("seal", formatInteger(frozen.attempt), pg.QuoteLiteral(newOwner))
	_, err := commitStep(ctx, frozen.conn, frozen.options.StandbyTimeout, slices.Concat([]string{seal, formatDeparture(frozen.lease)}, checks, []string{"COMMIT"})...)
	if err != nil {
		return errors.Join(wrapError("seal", frozen.lease.Tenant, err), frozen.Release(ctx))
	}
	frozen.isEnded, frozen.isSealed = true, true
	return nil
}

// Release ends the freeze without sealing, and does nothing if it has ended. If the rollback
// fails, for example because ctx is cancelled, Release closes the session, which has the same effect.
func (frozen *Frozen) Release(ctx context.Context) error {
	if frozen.isEnded || frozen.conn.IsClosed() {
		return nil
	}
	frozen.isEnded = true
	err := executeSQL(ctx, frozen.conn, "ROLLBACK;"+frozen.options.Signal.getFireSQL())
	if err != nil {
		pg.Close(frozen.conn)
	}
	return wrapError("release freeze", frozen.lease.Tenant, err)
}

// Activate makes the target the owner at oldEpoch+1, after the authority has committed attempt.
// The state is StateExporting if exporting, and otherwise StateActive. It succeeds if that was
// done before, and returns ErrNotDrained if MarkDrained is not recorded for attempt, or ErrAttemptAborted.
func Activate(ctx context.Context, conn *pgx.Conn, tenant domain.TenantKey, oldEpoch domain.Epoch, attempt domain.Attempt, exporting bool) error {
	return wrapError("activation", tenant, executeSQL(ctx, conn, formatActivation(tenant, oldEpoch, attempt, exporting, false)))
}

func formatActivation(tenant domain.TenantKey, oldEpoch domain.Epoch, attempt domain.Attempt, exporting, isForced bool) string {
	return formatCall("activate", tenant, formatInteger(oldEpoch), formatInteger(attempt), formatBoolean(exporting), formatBoolean(isForced))
}

// Unseal undoes attempt on the source, after the authority has aborted it or RecordAbort has
// succeeded: the attempt can no longer freeze or seal, a session that holds its freeze is terminated,
// and its seal returns to StateExporting. Later attempts and other epochs are not affected.
func Unseal(ctx context.Context, conn *pgx.Conn, tenant domain.TenantKey, epoch domain.Epoch, attempt domain.Attempt) error {
	// A freeze that starts after the search for sessions must see the commit.
	err := executeSQL(ctx, conn, formatCall("unseal", tenant, formatInteger(epoch), formatInteger(attempt)))
	if err == nil {
		err = executeSQL(ctx, conn, formatCall("terminate_freeze", tenant, formatInteger(attempt)))
	}
	return wrapError("unseal", tenant, err)
}

// PermitSeal must precede the first attempt of an export that began with an activation, and the standbys must have its
// commit before that attempt. Until then the tenant needs no ConfirmTimeline after a failover. It does nothing for another export.
func PermitSeal(ctx context.Context, conn *pgx.Conn, lease Lease) error {
	return wrapError("permit seal", lease.Tenant, executeSQL(ctx, conn, lease.formatCall("permit_seal")))
}

// ConfirmTimeline lets an exporting tenant be served again after a failover. The caller must
// open conn first, and then read from the authority that the route names this cell at epoch
// and that no attempt is undecided.
func ConfirmTimeline(ctx context.Context, conn *pgx.Conn, tenant domain.TenantKey, epoch domain.Epoch) error {
	return wrapError("confirm timeline", tenant, executeSQL(ctx, conn, formatCall("confirm_timeline", tenant, formatInteger(epoch))))
}

// exhaustDepartedSequencesSQL saves no position, since no attempt undoes a forced seal. A missing privilege must not fail that seal.
const exhaustDepartedSequencesSQL = `
	SELECT pg_catalog.setval(seqrelid, CASE WHEN seqincrement > 0 THEN seqmax ELSE seqmin END)
	FROM pg_catalog.pg_sequence JOIN pg_catalog.pg_class ON pg_class.oid = seqrelid JOIN pg_catalog.pg_namespace ON pg_namespace.oid = relnamespace
	WHERE pg_catalog.format('%I.%I', nspname, relname) = ANY (ARRAY(SELECT cellshift.list_sequence_names(@tenant@)))
		AND (SELECT state = 'sealed' AND sealed_attempt IS NULL FROM cellshift.get_status(@tenant@))
		AND pg_catalog.has_table_privilege(seqrelid, 'UPDATE') AND ` + tenancy.IsStandaloneSequenceSQL

// ForceSeal seals a cell that has lost its seal in a failover or restore, given that the route
// names owner at ownerEpoch. It returns ErrSuperseded if the cell owns the tenant at that epoch or a later one.
// Unless owner is empty, it also exhausts the tenant's own sequences.
func ForceSeal(ctx context.Context, conn *pgx.Conn, tenant domain.TenantKey, ownerEpoch domain.Epoch, owner domain.CellName) error {
	sql := formatCall("force_seal", tenant, formatInteger(ownerEpoch), pg.QuoteLiteral(owner))
	if owner != "" {
		sql += ";" + pg.FormatSQL(exhaustDepartedSequencesSQL, pg.Operands{"tenant": pg.QuoteLiteral(tenant)})
	}
	return wrapError("forced seal", tenant, executeRevocation(ctx, conn, tenant, sql))
}

// executeRevocation runs sql, which ends the ownership of tenant without an export, and then the step that cellshift.exclude_admitted_transactions requires.
func executeRevocation(ctx context.Context, conn *pgx.Conn, tenant domain.TenantKey, sql string) error {
	if err := executeSQL(ctx, conn, sql); err != nil {
		return err
	}
	return executeSQL(ctx, conn, formatCall("end_unguarded_transactions", tenant, "'20 ms'")+
		" FROM cellshift.ownership WHERE state NOT IN ('active', 'exporting') AND tenant = "+pg.QuoteLiteral(tenant))
}
