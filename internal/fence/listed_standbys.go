package fence

import (
	"context"
	"fmt"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgtype"

	"github.com/cellshift/cellshift/internal/pg"
)

// recordStandbysSQL takes all addresses, and for each the start time of its standby or NULL. It writes nothing if the rows are current, and its commit waits for no standby.
const recordStandbysSQL = `
	WITH deleted AS (DELETE FROM cellshift.listed_standby WHERE address <> ALL ($1::text[])), inserted AS (
		INSERT INTO cellshift.listed_standby SELECT * FROM unnest($1::text[], $2::timestamptz[]) AS host(address, start_time) WHERE start_time IS NOT NULL
		EXCEPT SELECT address, start_time FROM cellshift.listed_standby
		ON CONFLICT (address) DO UPDATE SET start_time = excluded.start_time)
	SELECT set_config('synchronous_commit', 'local', true)`

// RecordListedStandbys lets the standbys of starts, a result of pg.ReadServerStarts, pass check_owner. A host that has not answered keeps its record.
func RecordListedStandbys(ctx context.Context, conn *pgx.Conn, starts map[string]pg.ServerStart) error {
	addresses, startTimes := []string{}, []pgtype.Timestamptz{}
	for address, start := range starts {
		addresses = append(addresses, address)
		startTimes = append(startTimes, pgtype.Timestamptz{Time: time.UnixMicro(start.TimeMicroseconds), Valid: start.IsStandby})
	}
	if _, err := conn.Exec(ctx, recordStandbysSQL, addresses, startTimes); err != nil {
		return fmt.Errorf("write cellshift.listed_standby: %w", err)
	}
	return nil
}
