package checkpoint

import (
	"context"
	"fmt"
	"maps"
	"slices"

	"github.com/jackc/pgx/v5"

	"github.com/cellshift/cellshift/internal/cell/fence"
	"github.com/cellshift/cellshift/internal/domain"
	"github.com/cellshift/cellshift/internal/pg"
)

// Marker identifies the marker up to which a round has read the log. It is committed after the round's changes.
type Marker struct {
	ReaderID string
	Number   int64
}

// GetRecordSQL returns the statement that records marker on the target. It belongs in every transaction that writes
// the round's rows, so that a source that later loses them voids the verification, even if the round is never recorded.
// It keeps a later marker of the same reader, which a concurrent chunk can have recorded.
func (marker Marker) GetRecordSQL(tenant domain.TenantKey) string {
	return pg.FormatSQL("UPDATE cellshift.target_ledger SET reader_id = @reader_id@, marker_number = @marker_number@ WHERE tenant = @tenant@ AND (reader_id IS DISTINCT FROM @reader_id@ OR marker_number < @marker_number@)", pg.Operands{
		"reader_id": pg.QuoteLiteral(marker.ReaderID), "marker_number": fmt.Sprint(marker.Number), "tenant": pg.QuoteLiteral(tenant),
	})
}

// Round is the log reader's account of one round.
type Round struct {
	// Start is the end of the last round whose changes the reader has released. The
	// target can be further: a round that was applied and not released is repeated.
	Start, End Position
	Marker     Marker
	// DrainedVersions identifies the spooled changes that the round applies.
	DrainedVersions []int64
}

func (round Round) getRecordSQL(tenant domain.TenantKey) string {
	start := round.Start
	if areChecksDisabled() {
		start = Position{}
	}
	return fmt.Sprintf("SELECT cellshift.record_applied_round(%s, %s, %d, '%s', %d, '%s', %s, %d)", pg.QuoteLiteral(tenant), pg.QuoteLiteral(round.End.ID),
		start.RoundNumber, start.LSN, round.End.RoundNumber, round.End.LSN, pg.QuoteLiteral(round.Marker.ReaderID), round.Marker.Number)
}

// RecordApplied records round on the target, and so makes every transfer that has committed durable, in one round trip. target must be
// older than those transfers, so that a crash that lost one of them fails the call. The error is ErrViolated if an earlier round is missing.
func RecordApplied(ctx context.Context, target *pgx.Conn, lease fence.Lease, round Round) error {
	if err := executeUnderLease(ctx, target, lease, round.getRecordSQL(lease.Tenant)); err != nil {
		return fmt.Errorf("record round %d on the target: %w", round.End.RoundNumber, err)
	}
	return nil
}

// RecordMarker precedes a comparison under the snapshot of marker's round, which may have had nothing to record.
// A source that later loses that snapshot then voids the result. The commit is asynchronous, like that of the result.
func RecordMarker(ctx context.Context, target *pgx.Conn, lease fence.Lease, marker Marker) error {
	err := executeUnderLease(ctx, target, lease, "SET LOCAL synchronous_commit = off;"+marker.GetRecordSQL(lease.Tenant))
	if err != nil {
		return fmt.Errorf("record marker %d on the target: %w", marker.Number, err)
	}
	return nil
}

// RecordReleased records on the source that the rounds up to end have left the log. The commit is asynchronous.
func RecordReleased(ctx context.Context, source *pgx.Conn, ends map[domain.TenantKey]Position) error {
	batch := &pgx.Batch{}
	// The order prevents deadlocks between concurrent calls.
	for _, tenant := range slices.Sorted(maps.Keys(ends)) {
		end := ends[tenant]
		batch.Queue(`SELECT cellshift.record_released_round($1, $2, $3, $4::text::pg_lsn, '{}')`, tenant, end.ID, end.RoundNumber, end.LSN.String())
	}
	if err := source.SendBatch(ctx, batch).Close(); err != nil {
		return fmt.Errorf("record released rounds: %w", err)
	}
	return nil
}

// RecordDrained deletes the round's changes from the spool, and records the round in the same asynchronous commit.
func RecordDrained(ctx context.Context, source *pgx.Conn, lease fence.Lease, round Round) error {
	tag, err := source.Exec(ctx, `SELECT cellshift.record_released_round(tenant, $3, $4, $5::text::pg_lsn, $6) FROM cellshift.lease WHERE tenant = $1 AND generation = $2`,
		lease.Tenant, lease.Generation, round.End.ID, round.End.RoundNumber, round.End.LSN.String(), round.DrainedVersions)
	if err == nil && tag.RowsAffected() == 0 {
		err = fence.ErrSuperseded
	}
	if err != nil {
		return fmt.Errorf("delete applied changes from spool: %w", err)
	}
	return nil
}

// TargetEntry is the text of the target's row of a ledger, or "" if it has none.
type TargetEntry string

// GetTargetEntrySQL returns the query for the TargetEntry that precedes a final round.
func GetTargetEntrySQL(tenant domain.TenantKey) string {
	return "SELECT (SELECT entry::text FROM cellshift.target_ledger AS entry WHERE tenant = " + pg.QuoteLiteral(tenant) + ")"
}

func (entry TargetEntry) quote() string {
	return "nullif(" + pg.QuoteLiteral(entry) + ", '')::cellshift.target_ledger"
}

// GetDrainSQL returns the statements that record a final round in the transaction of the target's
// drain record. They fail unless the round follows previous, the entry on which GetSealSQL relies.
func (round Round) GetDrainSQL(tenant domain.TenantKey, previous TargetEntry) []string {
	if areChecksDisabled() {
		return []string{round.getRecordSQL(tenant)}
	}
	return []string{fmt.Sprintf("SELECT cellshift.check_entry_unchanged(%s, %s)", pg.QuoteLiteral(tenant), previous.quote()), round.getRecordSQL(tenant)}
}

// GetSealSQL returns the statement that fails the seal's transaction unless the source's records agree with
// a target that records the round after previous. ClassifyError and IsIncomplete interpret its error.
func (round Round) GetSealSQL(tenant domain.TenantKey, previous TargetEntry) string {
	if areChecksDisabled() {
		return "SELECT true"
	}
	return fmt.Sprintf("SELECT cellshift.check_final_round(%s, %s, '%s', %s, %d, %s)", pg.QuoteLiteral(tenant), previous.quote(),
		round.End.LSN, pg.QuoteLiteral(round.Marker.ReaderID), round.Marker.Number, formatVersions(round.DrainedVersions))
}
