package pool

import (
	"cmp"
	"encoding/binary"
	"errors"
	"io"
	"log/slog"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/cellshift/cellshift/internal/domain"
	"github.com/cellshift/cellshift/internal/router/wire"
	"github.com/cellshift/cellshift/internal/schema/sqlscan"
)

const (
	// limitReplaySQL bounds a read's effect on the cell's other tenants, and keeps its parameters out of the log of an error.
	limitReplaySQL = `SET LOCAL statement_timeout = 500; SET LOCAL lock_timeout = 10; SET LOCAL max_parallel_workers_per_gather = 0;
		SET LOCAL log_parameter_max_length_on_error = 0`
	// endReplaySQL also releases a lock that a function has taken although it is declared STABLE.
	endReplaySQL = "ROLLBACK; SELECT pg_catalog.pg_advisory_unlock_all()"
	// maxReplayedRowCount bounds the rows that the router receives and discards.
	maxReplayedRowCount = 100
	// maxFleetReplayCount is the mean number of reads that all routers together repeat at once for one tenant and role.
	maxFleetReplayCount = 8
	// replayRedialDelay follows the failure of a replayer's connection.
	replayRedialDelay = time.Second
)

var (
	errReadSkipped = errors.New("the read was not repeated")

	repeatedReadCount = promauto.NewCounterVec(prometheus.CounterOpts{
		Name: "cellshift_router_repeated_reads_total", Help: "Reads that were offered to a move's target to warm its cache.",
	}, []string{"outcome"})
	completedReadCount = repeatedReadCount.WithLabelValues("completed")
	skippedReadCount   = repeatedReadCount.WithLabelValues("skipped")
	failedReadCount    = repeatedReadCount.WithLabelValues("failed")
)

// Read is a client's query, which another cell runs only to fill its cache.
type Read struct {
	Tenant         domain.TenantKey
	Settings       *Settings
	SQL            string
	ParameterTypes []uint32
	// Arguments is the remainder of a Bind message.
	Arguments []byte
	// Functions has the names of those that SQL calls.
	Functions []string
}

// ReadReplayer runs reads for which no client waits, and that leave no state. The zero value is ready for use.
type ReadReplayer struct {
	nextReadTime time.Time
	// loggedCodes are the SQLSTATEs of the reads that have failed.
	loggedCodes []string
}

// ReplayRead runs read on the server of target, and discards its result. It skips a read that calls a volatile
// function, whose effects a rollback might not undo. It counts each outcome, and logs each failure of the backend and the first read with each SQLSTATE.
func (r *ReadReplayer) ReplayRead(target *Pool, read Read) {
	readErr, backendErr := r.tryReplayRead(target, read)
	cell := target.catalog.group.Address.Name
	if failure, isServerError := errors.AsType[*pgconn.PgError](readErr); isServerError && !slices.Contains(r.loggedCodes, failure.Code) {
		r.loggedCodes = append(r.loggedCodes, failure.Code)
		// The message can quote a value of the read.
		slog.Warn("a read that warms the target's cache has failed", "cell", cell, "sqlstate", failure.Code)
	}
	switch {
	case backendErr != nil:
		// replayRedialDelay limits the rate of these entries.
		slog.Warn("the connection that warms the target's cache has failed", "cell", cell, "error", backendErr)
		failedReadCount.Inc()
	case errors.Is(readErr, errReadSkipped):
		skippedReadCount.Inc()
	case readErr != nil:
		failedReadCount.Inc()
	default:
		completedReadCount.Inc()
	}
}

// tryReplayRead separates the errors that leave the backend usable from those of the connection and of the router's own queries.
func (r *ReadReplayer) tryReplayRead(target *Pool, read Read) (readErr, backendErr error) {
	if time.Now().Before(r.nextReadTime) {
		return errReadSkipped, nil
	}
	target.catalog.Refresh()
	start := time.Now()
	backendErr = target.useBackend(false, func(backend *Backend) error {
		if target.catalog.mayBeVolatile(read.Functions) {
			readErr = errReadSkipped
			return nil
		}
		err := r.runRead(target.catalog, backend, read)
		if err != nil && !errors.Is(err, errReadSkipped) && !IsStatementError(err) {
			return err
		}
		readErr = err
		_, err = backend.Query(endReplaySQL)
		return err
	})
	r.nextReadTime = start.Add(time.Since(start) * time.Duration(target.catalog.group.quotas.getRouterCount()) / maxFleetReplayCount)
	if errors.Is(backendErr, errNoIdleBackend) {
		return errReadSkipped, nil
	}
	if backendErr != nil {
		r.nextReadTime = time.Now().Add(replayRedialDelay)
	}
	return readErr, backendErr
}

// runRead leaves its transaction open. The plan shows the functions that views and policies call.
func (r *ReadReplayer) runRead(catalog *StateCatalog, b *Backend, read Read) error {
	values := map[string]string{sqlscan.TenantSetting: string(read.Tenant)}
	maps.Copy(values, read.Settings.Values)
	if _, err := b.queryOnce("BEGIN READ ONLY; " + FormatAssignment(values, true) + "; " + limitReplaySQL); err != nil {
		return err
	}
	b.appendUnnamed("EXPLAIN (VERBOSE, COSTS OFF) "+read.SQL, read.ParameterTypes, removeResultFormats(read.Arguments), 0)
	plan, err := b.readUntilReady(nil)
	if err != nil {
		return err
	}
	if slices.ContainsFunc(plan, func(row []string) bool { return catalog.mayBeVolatile(listPlanCalls(row[0])) }) {
		return errReadSkipped
	}
	b.appendUnnamed(read.SQL, read.ParameterTypes, read.Arguments, maxReplayedRowCount)
	return b.discardResponses()
}

// appendUnnamed queues one statement and Sync. A maxRowCount of 0 is no limit.
func (c *connection) appendUnnamed(sql string, parameterTypes []uint32, arguments []byte, maxRowCount uint32) {
	c.Output = wire.AppendExecute(wire.AppendBind(wire.AppendParse(c.Output, "", sql, parameterTypes), "", "", arguments), "")
	binary.BigEndian.PutUint32(c.Output[len(c.Output)-4:], maxRowCount)
	c.Output = wire.AppendMessage(c.Output, wire.Sync)
}

// discardResponses sends the output, and skips the messages up to ReadyForQuery without buffering them. It returns the server's error.
func (c *connection) discardResponses() (failure error) {
	defer c.startTimeout().Stop()
	if err := c.Flush(); err != nil {
		return err
	}
	for {
		messageType, size, err := c.PeekHeader()
		if err == nil && messageType == wire.ErrorResponse {
			var message wire.Message
			if message, err = c.ReadMessage(); err == nil {
				failure = wire.DecodeError(message)
				if !IsStatementError(failure) {
					return failure
				}
			}
		} else if err == nil {
			_, err = c.ForwardInput(io.Discard, size)
		}
		if err != nil || messageType == wire.ReadyForQuery {
			return cmp.Or(err, failure)
		}
	}
}

// removeResultFormats returns the remainder of a Bind message that asks for text. The server rejects a malformed one.
func removeResultFormats(arguments []byte) []byte {
	if len(arguments) < 2 {
		return arguments
	}
	valuesOffset := min(2+2*int(binary.BigEndian.Uint16(arguments)), len(arguments))
	end := valuesOffset + 2
	for value := range wire.IterateValues(arguments[valuesOffset:]) {
		end += 4 + len(value)
	}
	return append(slices.Clone(arguments[:min(end, len(arguments))]), 0, 0)
}

// listPlanCalls returns the name before each opening parenthesis in a line of EXPLAIN, also inside a constant.
func listPlanCalls(line string) (names []string) {
	for prefix := range strings.SplitSeq(line, "(") {
		// PostgreSQL quotes every name that has another character.
		start := len(strings.TrimRight(prefix, "abcdefghijklmnopqrstuvwxyz0123456789_"))
		if unquoted, isQuoted := strings.CutSuffix(prefix, `"`); isQuoted {
			prefix, start = unquoted, strings.LastIndexByte(unquoted, '"')+1
		}
		names = append(names, prefix[start:])
	}
	return names
}
