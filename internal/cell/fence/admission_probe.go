package fence

import (
	"context"
	"errors"
	"fmt"
	"log/slog"

	"github.com/jackc/pgx/v5"

	"github.com/cellshift/cellshift/internal/pg"
)

const (
	// maxProbeCount limits the probes that concurrent installations and moves can spoil.
	maxProbeCount = 20
	// requiredProbeCount probes must pass. One can pass by accident: after much DDL in any database, the server makes idle sessions process their invalidations.
	requiredProbeCount = 3
)

var errConcurrentRevocation = errors.New("another session has changed the cell's generation")

// enableOwnershipCache lets routers cache their checks, if the server passes probeRevocation. It writes
// nothing if this major version has passed before. Until then, every statement gets the full check.
func enableOwnershipCache(ctx context.Context, conn *pgx.Conn) error {
	var isEnabled bool
	if err := conn.QueryRow(ctx, "SELECT cellshift.are_admissions_enabled()").Scan(&isEnabled); err != nil || isEnabled {
		return err
	}
	isSeen, err := repeatProbe(ctx, conn)
	if err != nil {
		return fmt.Errorf("test the read guard: %w", err)
	}
	if !isSeen {
		slog.Warn("an open transaction on this server does not see the end of an admission, so routers make the full check before every statement",
			"host", conn.Config().Host, "server_version", conn.PgConn().ParameterStatus("server_version"))
		return nil
	}
	return ExecuteDDL(ctx, conn, "SELECT cellshift.set_admissions_enabled(true)")
}

// repeatProbe reports whether requiredProbeCount probes pass.
func repeatProbe(ctx context.Context, conn *pgx.Conn) (bool, error) {
	for passedCount, spoiledCount := 0, 0; passedCount < requiredProbeCount; {
		switch isSeen, err := probeRevocation(ctx, conn); {
		case errors.Is(err, errConcurrentRevocation) && spoiledCount < maxProbeCount:
			spoiledCount++
		case err != nil || !isSeen:
			return false, err
		default:
			passedCount++
		}
	}
	return true, nil
}

// probeRevocation reports whether the domain checked_generation makes an open transaction of a second session see a revocation.
// That is a side effect of pg_relation_is_updatable, which PostgreSQL does not document.
func probeRevocation(ctx context.Context, conn *pgx.Conn) (isSeen bool, err error) {
	reader, err := pgx.ConnectConfig(ctx, conn.Config())
	if err != nil {
		return false, err
	}
	defer pg.Close(reader)
	if _, err := reader.Exec(ctx, "BEGIN; SET LOCAL plan_cache_mode = force_generic_plan"); err != nil {
		return false, err
	}
	const guardName = "guard"
	if _, err := reader.Prepare(ctx, guardName, "SELECT cellshift.is_admission_current(0, $1::cellshift.checked_generation)"); err != nil {
		return false, err
	}
	var generation int64
	if err := conn.QueryRow(ctx, "SELECT generations[0] FROM cellshift.admission_generation").Scan(&generation); err != nil {
		return false, err
	}
	// The first execution takes locks and reads catalogs, which has the same effect as the domain. The next one does neither.
	var isCurrent bool
	if err := reader.QueryRow(ctx, guardName, generation).Scan(&isCurrent); err != nil {
		return false, err
	}
	if !isCurrent {
		return false, errConcurrentRevocation
	}
	if err := ExecuteDDL(ctx, conn, "SELECT cellshift.revoke_admissions(NULL)"); err != nil {
		return false, err
	}
	err = reader.QueryRow(ctx, guardName, generation).Scan(&isCurrent)
	return !isCurrent, err
}
