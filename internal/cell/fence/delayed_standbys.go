package fence

import (
	"context"
	"fmt"
	"strconv"
	"time"

	"github.com/jackc/pgx/v5"
)

// LaggingStandby is a streaming standby that has not replayed a position.
type LaggingStandby struct {
	// SenderPID is its walsender's, on the primary.
	SenderPID                 int32
	Description               string
	HasFlushed, IsSynchronous bool
}

// GetReplayTarget returns a position that follows a new commit, or "" if no standby streams. It does not wait for a standby.
func GetReplayTarget(ctx context.Context, conn *pgx.Conn) (position string, err error) {
	var hasStandbys bool
	err = conn.QueryRow(ctx, "SELECT EXISTS (SELECT FROM cellshift.list_lagging_standbys('FFFFFFFF/FFFFFFFF'))", pgx.QueryExecModeExec).Scan(&hasStandbys)
	if err == nil && hasStandbys {
		err = conn.QueryRow(ctx, "SELECT pg_current_wal_flush_lsn()::text", pgx.QueryExecModeExec).Scan(&position)
	}
	if err != nil {
		return "", fmt.Errorf("read the WAL position for the standbys: %w", err)
	}
	return position, nil
}

// ListLaggingStandbys returns the standbys that have not replayed position after timeout. It returns early if there is none.
func ListLaggingStandbys(ctx context.Context, conn *pgx.Conn, position string, timeout time.Duration) (standbys []LaggingStandby, err error) {
	deadline := time.Now().Add(timeout)
	err = pollUntil(ctx, func() (bool, error) {
		isLastPoll := time.Now().After(deadline)
		rows, _ := conn.Query(ctx, "SELECT * FROM cellshift.list_lagging_standbys($1::pg_lsn)", pgx.QueryExecModeExec, position) // CollectRows reports the error.
		standbys, err = pgx.CollectRows(rows, pgx.RowToStructByPos[LaggingStandby])
		return len(standbys) == 0 || isLastPoll, err
	})
	if err != nil {
		return nil, fmt.Errorf("list lagging standbys: %w", err)
	}
	return standbys, nil
}

// SetDelayedStandbys makes conn's later waits for standbys require only a flush of the asynchronous ones in standbys, and no replay.
func SetDelayedStandbys(ctx context.Context, conn *pgx.Conn, standbys []LaggingStandby) error {
	pids := formatList(standbys, func(standby LaggingStandby) string { return strconv.Itoa(int(standby.SenderPID)) })
	if err := executeSQL(ctx, conn, "SET cellshift.delayed_standbys = '{"+pids+"}'"); err != nil {
		return fmt.Errorf("set the delayed standbys: %w", err)
	}
	return nil
}
