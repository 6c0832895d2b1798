package checkpoint

import (
	"context"
	"errors"
	"fmt"

	"github.com/jackc/pgx/v5"

	"github.com/cellshift/cellshift/internal/cell/fence"
	"github.com/cellshift/cellshift/internal/domain"
	"github.com/cellshift/cellshift/internal/pg"
)

// A source covers a target's ledger if its history has the last marker that the target has applied.
// Otherwise the target can hold rows that an owner has committed and lost.

// readCoverage returns the ID of the target's latest ledger with a marker, or "" if there is none.
func readCoverage(ctx context.Context, source, target *pgx.Conn, tenant domain.TenantKey) (id ID, isCovered bool, err error) {
	var marker Marker
	err = target.QueryRow(ctx, `SELECT ledger_id, reader_id, marker_number, false AS is_released FROM cellshift.target_ledger WHERE tenant = $1 AND reader_id IS NOT NULL
		UNION ALL SELECT ledger_id, reader_id, marker_number, true FROM cellshift.released_ledger WHERE tenant = $1 ORDER BY is_released LIMIT 1`,
		pgx.QueryExecModeExec, tenant).Scan(&id, &marker.ReaderID, &marker.Number, nil)
	if err == nil {
		err = source.QueryRow(ctx, `SELECT EXISTS (SELECT FROM cellshift.log_marker WHERE reader_id = $1 AND marker_number >= $2)
			OR EXISTS (SELECT FROM cellshift.covered_ledger WHERE tenant = $3 AND ledger_id = $4)`,
			pgx.QueryExecModeExec, marker.ReaderID, marker.Number, tenant, id).Scan(&isCovered)
	}
	if err != nil && !errors.Is(err, pgx.ErrNoRows) {
		return "", false, fmt.Errorf("look up the target's marker on the source: %w", err)
	}
	return id, isCovered, nil
}

// FindLostCheckpoint returns the ID of the target's ledger if the source does not cover it, and otherwise "". Open can forget this.
func FindLostCheckpoint(ctx context.Context, source, target *pgx.Conn, tenant domain.TenantKey) (ID, error) {
	id, isCovered, err := readCoverage(ctx, source, target, tenant)
	if isCovered {
		return "", nil
	}
	return id, err
}

// KeepMarker precedes the deletion of an old copy's ledger, after which FindLostCheckpoint still needs its marker.
func KeepMarker(ctx context.Context, target *pgx.Conn, lease fence.Lease) error {
	return executeUnderLease(ctx, target, lease, `INSERT INTO cellshift.released_ledger
		SELECT tenant, ledger_id, reader_id, marker_number FROM cellshift.target_ledger WHERE reader_id IS NOT NULL AND tenant = `+pg.QuoteLiteral(lease.Tenant)+`
		ON CONFLICT (tenant) DO UPDATE SET ledger_id = excluded.ledger_id, reader_id = excluded.reader_id, marker_number = excluded.marker_number`)
}

// RecordCoverage stores on the source that it covers the ledger of a target whose import has ended, if it does.
// It stores nothing once a later lease has reached the source, whose history that lease can have replaced.
func RecordCoverage(ctx context.Context, source, target *pgx.Conn, lease fence.Lease) error {
	id, isCovered, err := readCoverage(ctx, source, target, lease.Tenant)
	if !isCovered {
		return err
	}
	if _, err := source.Exec(ctx, `INSERT INTO cellshift.covered_ledger SELECT $1::text, $2::text
		WHERE EXISTS (SELECT FROM cellshift.lease WHERE tenant = $1 AND generation <= $3 FOR SHARE) ON CONFLICT DO NOTHING`, lease.Tenant, id, lease.Generation); err != nil {
		return fmt.Errorf("record the covered ledger: %w", err)
	}
	return nil
}

// CopyCoverage replaces the target's records of RecordCoverage with the source's, whose history it receives.
func CopyCoverage(ctx context.Context, source, target *pgx.Conn, lease fence.Lease) error {
	var ids []string
	err := source.QueryRow(ctx, "SELECT ARRAY(SELECT ledger_id FROM cellshift.covered_ledger WHERE tenant = $1)", pgx.QueryExecModeExec, lease.Tenant).Scan(&ids)
	if err == nil {
		err = executeUnderLease(ctx, target, lease, pg.FormatSQL(`SET LOCAL synchronous_commit = off; DELETE FROM cellshift.covered_ledger WHERE tenant = @tenant@;
			INSERT INTO cellshift.covered_ledger SELECT @tenant@, unnest(@ids@::text[])`, pg.Operands{"tenant": pg.QuoteLiteral(lease.Tenant), "ids": pg.QuoteArray(ids)}))
	}
	if err != nil {
		return fmt.Errorf("copy the covered ledgers: %w", err)
	}
	return nil
}
