package fence

import (
	"cmp"
	"context"
	"fmt"
	"strings"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
)

// WaitForStandbys returns when every streaming physical standby has replayed what is committed
// now. It takes one round trip if there is none. A standby that disconnects is no longer waited for.
func WaitForStandbys(ctx context.Context, conn *pgx.Conn) error {
	return executeAndReplicate(ctx, conn, nil, func() {})
}

// commitStep runs statements, which must end by committing. Unless standbyTimeout is zero, it then
// does WaitForStandbys for at most that long, whose first round trip it shares.
func commitStep(ctx context.Context, conn *pgx.Conn, standbyTimeout time.Duration, statements ...string) error {
	if standbyTimeout == 0 {
		return executeSQL(ctx, conn, strings.Join(statements, ";"))
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	return executeAndReplicate(ctx, conn, statements, func() { time.AfterFunc(standbyTimeout, cancel) })
}

func executeAndReplicate(ctx context.Context, conn *pgx.Conn, statements []string, onCommit func()) error {
	pipeline := conn.PgConn().StartPipeline(ctx)
	for _, statement := range statements {
		pipeline.SendQueryParams(statement, nil, nil, nil, nil)
	}
	pipeline.SendPipelineSync()
	pipeline.SendQueryParams("SELECT cellshift.request_replay_position()", nil, nil, nil, nil)
	err := pipeline.Sync()
	if err == nil {
		_, err = readUntilSync(pipeline)
	}
	if err != nil {
		return cmp.Or(err, pipeline.Close())
	}
	onCommit()
	position, err := readUntilSync(pipeline)
	if err = cmp.Or(err, pipeline.Close()); err == nil && position != "" {
		err = pollUntil(ctx, func() (isReplayed bool, err error) {
			err = conn.QueryRow(ctx, "SELECT coalesce(cellshift.get_replay_position() >= $1::pg_lsn, true)", pgx.QueryExecModeExec, position).Scan(&isReplayed)
			return isReplayed, err
		})
	}
	if err != nil {
		return fmt.Errorf("wait for standbys: %w", err)
	}
	return nil
}

// readUntilSync returns the text of the last value that the statements before the next Sync yield.
func readUntilSync(pipeline *pgconn.Pipeline) (value string, err error) {
	for {
		response, err := pipeline.GetResults()
		reader, isResult := response.(*pgconn.ResultReader)
		if err != nil || !isResult {
			return value, err
		}
		result := reader.Read()
		if result.Err != nil {
			return "", result.Err
		}
		for _, row := range result.Rows {
			value = string(row[0])
		}
	}
}
