package replicate

import (
	"context"
	"fmt"
	"time"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5"

	cellshiftv1 "github.com/cellshift/cellshift/api/cellshift/v1"
	"github.com/cellshift/cellshift/internal/cell/fence"
	"github.com/cellshift/cellshift/internal/data/transfer"
	"github.com/cellshift/cellshift/internal/mover/cells"
	"github.com/cellshift/cellshift/internal/pg"
	"github.com/cellshift/cellshift/internal/util/sliceutil"
)

// On a full disk PostgreSQL cannot even vacuum the deleted rows of a failed move. So a move holds
// a reserve: a temporary table in each of the target's tablespaces that it writes to. The server frees it when the run ends, or crashes.
const (
	maxReserveBytes = 64 << 20
	minReserveBytes = 1 << 20
	// reserveDivisor is the ratio of the tenant's bytes to the reserve.
	reserveDivisor = 16
	// reserveFreezeInterval keeps the reserve, which autovacuum cannot process, from holding back the database's oldest transaction ID.
	reserveFreezeInterval = 10 * time.Minute
	// freeSpaceInterval is shorter than the time in which a copy can use up the margin of checkFreeSpace.
	freeSpaceInterval = 500 * time.Millisecond
)

// reserveTablespacesSQL lists the tablespaces of the tables $1, their partitions and their indexes, in which the session may create a table.
const reserveTablespacesSQL = `
	SELECT DISTINCT spcname::text FROM pg_class c LEFT JOIN pg_index ON indexrelid = c.oid JOIN pg_database d ON datname = current_database()
		JOIN pg_tablespace t ON t.oid = coalesce(nullif(c.reltablespace, 0), d.dattablespace)
	WHERE c.relkind IN ('r', 'i') AND c.oid >= 16384 AND coalesce(pg_partition_root(coalesce(indrelid, c.oid)), indrelid, c.oid) = ANY ($1::oid[])
		AND (t.oid = d.dattablespace OR has_tablespace_privilege(t.oid, 'CREATE'))`

// checkCapacity adds a problem to plan if the tenant does not fit in the declared capacity of the target.
func (maintainer *targetMaintainer) checkCapacity(ctx context.Context, plan *cellshiftv1.Plan) error {
	response, err := maintainer.Authority.CheckCapacity(ctx, &cellshiftv1.CheckCapacityRequest{Lease: maintainer.JobLease, Plan: plan})
	if err != nil {
		return fmt.Errorf("check the capacity of %s: %w", maintainer.target.Name, err)
	}
	plan.Problems = append(plan.Problems, response.GetProblems()...)
	return nil
}

// createReserve returns the connection that holds the reserve, or nil if the move needs none.
func (maintainer *targetMaintainer) createReserve(ctx context.Context) (*pgx.Conn, error) {
	byteCount := min(maxReserveBytes, maintainer.GetProgress().GetBytesEstimated()/reserveDivisor)
	if byteCount < minReserveBytes || !maintainer.isLoadingTarget() {
		return nil, nil
	}
	conn, err := pg.Connect(ctx, maintainer.target.DSN)
	if err != nil {
		return nil, err
	}
	rows, _ := conn.Query(ctx, reserveTablespacesSQL, sliceutil.Map(maintainer.applier.Catalog.Owned, func(table *transfer.Table) uint32 { return table.Target.OID }))
	tablespaces, err := pgx.CollectRows(rows, pgx.RowTo[string])
	for index := 0; index < len(tablespaces) && err == nil; index++ {
		// Under this fillfactor each row takes a page. The replica role skips the application's event triggers.
		_, err = conn.Exec(ctx, fmt.Sprintf(`SET LOCAL session_replication_role = replica;
			CREATE TEMPORARY TABLE cellshift_reserve_%d WITH (fillfactor = 10) TABLESPACE %s AS
			SELECT repeat('x', 600) AS filler FROM generate_series(1, %d / current_setting('block_size')::int)`, index, pg.QuoteIdentifier(tablespaces[index]), byteCount))
	}
	if err == nil {
		return conn, nil
	}
	pg.Close(conn)
	if pg.HasCode(err, pgerrcode.InsufficientPrivilege) {
		maintainer.Logger.Warn("the move holds no reserve of disk space", "error", err)
		return pg.Connect(ctx, maintainer.target.DSN)
	}
	return nil, fmt.Errorf("reserve %d bytes on %s: %w", byteCount, maintainer.target.Name, err)
}

// keepReserve closes conn once the move is ready. If isMeasured, it ends the run before the target's volumes are full.
func (maintainer *targetMaintainer) keepReserve(ctx context.Context, conn *pgx.Conn, isMeasured bool) error {
	defer pg.Close(conn)
	isDiskFull := func() bool { return pg.HasCode(context.Cause(ctx), pgerrcode.DiskFull) }
	// A cancelled statement would end the session, and so release the reserve.
	sessionContext, cancel := context.WithCancel(context.WithoutCancel(ctx))
	defer cancel()
	defer context.AfterFunc(ctx, func() {
		if isDiskFull() {
			_ = pg.Sleep(sessionContext, cells.HealthTimeout) // An error means that keepReserve has returned.
		}
		cancel()
	})()
	for frozenAt := time.Now(); maintainer.GetSpecification().GetPhase() < cellshiftv1.Phase_PHASE_READY; {
		err := pg.Sleep(ctx, freeSpaceInterval)
		if err == nil && isMeasured {
			err = maintainer.checkFreeSpace(sessionContext, conn, 0)
		} else if err == nil {
			err = conn.Ping(sessionContext)
		}
		if err == nil && time.Since(frozenAt) > reserveFreezeInterval {
			frozenAt, err = time.Now(), freezeReserve(sessionContext, conn)
		}
		if isDiskFull() {
			// The backends of cancelled chunks still write the rows in their socket buffers, which can exceed the reserve.
			return fence.EndImportTransactions(sessionContext, conn, maintainer.Lease)
		}
		if err != nil {
			return fmt.Errorf("hold the reserve on %s: %w", maintainer.target.Name, err)
		}
	}
	return nil
}

func freezeReserve(ctx context.Context, conn *pgx.Conn) error {
	var statement string
	err := conn.QueryRow(ctx, `SELECT coalesce('VACUUM FREEZE ' || string_agg(oid::regclass::text, ', '), '') FROM pg_class WHERE relnamespace = pg_my_temp_schema() AND relkind = 'r'`).Scan(&statement)
	if err == nil {
		_, err = conn.Exec(ctx, statement)
	}
	return err
}
