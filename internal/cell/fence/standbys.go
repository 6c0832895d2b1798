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

const waitForReplaySQL = "SELECT cellshift.wait_for_replay()"

// WaitForStandbys returns when every streaming physical standby has replayed what is committed
// now. The server polls them, so it usually takes one round trip. A standby that disconnects is no longer waited for.
func WaitForStandbys(ctx context.Context, conn *pgx.Conn) error {
	_, err := executeAndReplicate(ctx, conn, nil, func() {})
	return err
}

// commitStep runs statements, which must end by committing, and returns the first value of each row that they yield.
// Unless standbyTimeout is zero, it then does WaitForStandbys for at most that long, whose first round trip it shares.
func commitStep(ctx context.Context, conn *pgx.Conn, standbyTimeout time.Duration, statements ...string) ([]string, error) {
	if standbyTimeout == 0 {
		results, err := conn.PgConn().Exec(ctx, strings.Join(statements, ";")).ReadAll()
		return getFirstValues(results), err
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	return executeAndReplicate(ctx, conn, statements, func() { time.AfterFunc(standbyTimeout, cancel) })
}

func executeAndReplicate(ctx context.Context, conn *pgx.Conn, statements []string, onCommit func()) (values []string, err error) {
	pipeline := conn.PgConn().StartPipeline(ctx)
	for _, statement := range statements {
		pipeline.SendQueryParams(statement, nil, nil, nil, nil)
	}
	pipeline.SendPipelineSync()
	// The request's commit must precede the wait.
	pipeline.SendQueryParams("SELECT set_config('cellshift.replay_target', coalesce(cellshift.request_replay_position()::text, ''), false)", nil, nil, nil, nil)
	pipeline.SendPipelineSync()
	pipeline.SendQueryParams(waitForReplaySQL, nil, nil, nil, nil)
	err = pipeline.Sync()
	if err == nil {
		values, err = readUntilSync(pipeline)
	}
	if err != nil {
		return nil, cmp.Or(err, pipeline.Close())
	}
	onCommit()
	var waitResults []string
	_, err = readUntilSync(pipeline)
	if err == nil {
		waitResults, err = readUntilSync(pipeline)
	}
	err = cmp.Or(err, pipeline.Close())
	for isReplayed := err == nil && waitResults[0] == "t"; err == nil && !isReplayed; {
		err = conn.QueryRow(ctx, waitForReplaySQL, pgx.QueryExecModeExec).Scan(&isReplayed)
	}
	if err != nil {
		return nil, fmt.Errorf("wait for standbys: %w", err)
	}
	return values, nil
}

// readUntilSync returns the first value of each row that the statements before the next Sync yield.
func readUntilSync(pipeline *pgconn.Pipeline) ([]string, error) {
	var results []*pgconn.Result
	for {
		response, err := pipeline.GetResults()
		reader, isResult := response.(*pgconn.ResultReader)
		if err != nil || !isResult {
			return getFirstValues(results), err
		}
		result := reader.Read()
		if result.Err != nil {
			return nil, result.Err
		}
		results = append(results, result)
	}
}

func getFirstValues(results []*pgconn.Result) (values []string) {
	for _, result := range results {
		for _, row := range result.Rows {
			values = append(values, string(row[0]))
		}
	}
	return values
}
