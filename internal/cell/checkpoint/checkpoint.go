// Package checkpoint lets the two cells prove that a verified copy has received every change.
//
// The log reader numbers a tenant's rounds and computes the log range of each. The target records
// a round in the commit that makes it durable, and refuses it if the previous one is missing. The
// source records it before its changes leave the log or the spool. A seal requires that both records
// agree. The ledger's ID is part of every chunk's signature, so a new ledger voids the verification.
// The statements are in internal/cell/fence/sql/ledger.sql.
package checkpoint

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"strings"

	"github.com/jackc/pglogrepl"
	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"github.com/cellshift/cellshift/internal/cell/fence"
	"github.com/cellshift/cellshift/internal/pg"
	"github.com/cellshift/cellshift/internal/util/failpoint"
)

const (
	codeViolated   = "CS020"
	codeIncomplete = "CS021"
)

// ErrViolated means that the target may lack a change that nothing would send again.
var ErrViolated = errors.New("the round ledger is violated, so every chunk is verified again")

// IsIncomplete reports whether a seal was refused because the source still has changes that a later round will apply.
func IsIncomplete(err error) bool { return pg.HasCode(err, codeIncomplete) }

// ClassifyError returns ErrViolated, with the server's description, if err reports a violation. Otherwise it returns err.
func ClassifyError(err error) error {
	if serverError, ok := errors.AsType[*pgconn.PgError](err); ok && serverError.Code == codeViolated {
		return fmt.Errorf("%w: %s", ErrViolated, serverError.Message)
	}
	return err
}

func areChecksDisabled() bool { return failpoint.IsEnabled("sabotage/skip-ledger-checks") }

// ID identifies one unbroken sequence of rounds.
type ID string

// Position is the state of a ledger after a round.
type Position struct {
	ID ID
	// RoundNumber is the LSN of the round's marker, so it is never reused. A counter that continued from the target's
	// record would give one number to different rounds on two servers of the target whose histories have diverged.
	RoundNumber int64
	// LSN is the position before which every committed key of the tenant is applied, spooled or waiting for its chunk.
	LSN pglogrepl.LSN
}

// Opened is the result of Open.
type Opened struct {
	Position
	// Violation says why an earlier ledger was replaced. It is nil if that was resumed, or if there was none.
	Violation error
}

// Open resumes the tenant's ledger if the two cells agree on it, and otherwise starts a new one once beforeStart has succeeded.
// The export and the import must have begun under lease, and the source must have recorded every round that its reader has released.
func Open(ctx context.Context, source, target *pgx.Conn, lease fence.Lease, incarnation string, beforeStart func() error) (opened Opened, err error) {
	var entry string
	err = target.QueryRow(ctx, `UPDATE cellshift.target_ledger AS entry SET verified_chunk_count = NULL FROM (`+fence.GetLeaseCheckSQL(lease)+`) AS lease
		WHERE tenant = $1 RETURNING ledger_id, round_number, applied_lsn::text, entry::text, set_config('synchronous_commit', 'off', true)`,
		pgx.QueryExecModeExec, lease.Tenant).Scan(&opened.ID, &opened.RoundNumber, &opened.LSN, &entry, nil)
	if err == nil {
		err = ClassifyError(checkEntry(ctx, source, lease, entry, incarnation))
	}
	switch {
	case err == nil:
		return opened, nil
	case errors.Is(err, ErrViolated):
		opened = Opened{Violation: err}
	case !errors.Is(err, pgx.ErrNoRows):
		return Opened{}, fmt.Errorf("read the round ledger: %w", err)
	}
	if err := beforeStart(); err != nil {
		return Opened{}, err
	}
	opened.ID = ID(rand.Text())
	tenant, id := pg.QuoteLiteral(lease.Tenant), pg.QuoteLiteral(opened.ID)
	err = executeOnBoth(ctx, source, target, lease,
		fmt.Sprintf("SELECT cellshift.reset_source_ledger(%s, %s, %s, 0)", tenant, id, pg.QuoteLiteral(incarnation)),
		fmt.Sprintf("SELECT cellshift.reset_target_ledger(%s, %s)", tenant, id))
	return opened, err
}

func checkEntry(ctx context.Context, source *pgx.Conn, lease fence.Lease, entry, incarnation string) error {
	if areChecksDisabled() {
		return nil
	}
	var recordedIncarnation string
	err := source.QueryRow(ctx, `SELECT incarnation, cellshift.check_spool_count($1) FROM cellshift.check_target_entry($1, $2::cellshift.target_ledger)`,
		pgx.QueryExecModeExec, lease.Tenant, entry).Scan(&recordedIncarnation, nil)
	if err == nil && recordedIncarnation != incarnation {
		return fmt.Errorf("%w: the source has failed over, or its replication slot has skipped changes", ErrViolated)
	}
	return err
}

// StartReversed starts the ledger that the reverse job resumes if the next cutover attempt commits. Its source is
// target, whose slot has incarnation. Its first round is the seal, before which source is not a complete copy.
func StartReversed(ctx context.Context, source, target *pgx.Conn, lease fence.Lease, incarnation string) (ID, error) {
	id, tenant := ID(rand.Text()), pg.QuoteLiteral(lease.Tenant)
	return id, executeOnBoth(ctx, source, target, lease,
		fmt.Sprintf("SELECT cellshift.reset_target_ledger(%s, %s)", tenant, pg.QuoteLiteral(id)),
		fmt.Sprintf("SELECT cellshift.reset_source_ledger(%s, %s, %s, 1)", tenant, pg.QuoteLiteral(id), pg.QuoteLiteral(incarnation)))
}

// executeOnBoth runs one query on each cell, if that cell still has lease. A failure between the two leaves different IDs.
func executeOnBoth(ctx context.Context, source, target *pgx.Conn, lease fence.Lease, sourceSQL, targetSQL string) error {
	tag, err := source.Exec(ctx, sourceSQL+" WHERE "+fence.GetExportPredicate(lease))
	if err == nil && tag.RowsAffected() == 0 {
		err = fence.ErrSuperseded
	}
	if err == nil {
		err = executeUnderLease(ctx, target, lease, targetSQL)
	}
	if err != nil {
		return fmt.Errorf("start a round ledger: %w", err)
	}
	return nil
}

func executeUnderLease(ctx context.Context, target *pgx.Conn, lease fence.Lease, statement string) error {
	_, err := target.Exec(ctx, fence.GetLeaseCheckSQL(lease)+";"+statement)
	return ClassifyError(err)
}

// Invalidate deletes the target's record, so that the next Open starts a new ledger.
func Invalidate(ctx context.Context, target *pgx.Conn, lease fence.Lease) error {
	return executeUnderLease(ctx, target, lease, "DELETE FROM cellshift.target_ledger WHERE tenant = "+pg.QuoteLiteral(lease.Tenant))
}

// VerifiedTable is what the mover believes about one table: all of its chunks are verified under Signature.
type VerifiedTable struct {
	Name, Signature string
	ChunkCount      int64
}

// RecordVerifiedChunks returns ErrViolated unless the target's chunk records confirm tables. A seal requires its success since Open.
func RecordVerifiedChunks(ctx context.Context, target *pgx.Conn, lease fence.Lease, tables []VerifiedTable) error {
	if areChecksDisabled() {
		return nil
	}
	var names, signatures []string
	var chunkCounts []int64
	for _, table := range tables {
		names, signatures, chunkCounts = append(names, table.Name), append(signatures, table.Signature), append(chunkCounts, table.ChunkCount)
	}
	var incompleteTable *string
	err := target.QueryRow(ctx, `SELECT cellshift.record_verified_chunks($1, $2, $3, $4) FROM (`+fence.GetLeaseCheckSQL(lease)+`) AS lease`,
		pgx.QueryExecModeExec, lease.Tenant, names, signatures, chunkCounts).Scan(&incompleteTable)
	if err != nil {
		return fmt.Errorf("count the verified chunks: %w", err)
	}
	if incompleteTable != nil {
		return fmt.Errorf("%w: the target lacks the verified record of a chunk of %s", ErrViolated, *incompleteTable)
	}
	return nil
}

func formatVersions(versions []int64) string {
	return "'{" + strings.ReplaceAll(strings.Trim(fmt.Sprint(versions), "[]"), " ", ",") + "}'"
}
