package budgets

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strconv"
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgproto3"
	"github.com/stretchr/testify/require"

	"github.com/cellshift/cellshift/internal/local"
	"github.com/cellshift/cellshift/internal/local/pgtest"
	"github.com/cellshift/cellshift/internal/local/postgres"
	"github.com/cellshift/cellshift/internal/router/wire"
	"github.com/cellshift/cellshift/test/testcluster"
)

const (
	// markerFunction is a built-in function that nothing else calls. Each call makes callgrind write the counts since the last.
	markerFunction = "pg_conf_load_time"
	// scanCounterSQL creates a function that counts the scans of the system's tables and indexes, and needs none once it is compiled.
	scanCounterSQL = `DO $do$ BEGIN EXECUTE format($$CREATE FUNCTION count_catalog_scans() RETURNS bigint LANGUAGE plpgsql AS $body$ BEGIN
			RETURN (SELECT sum(pg_stat_get_numscans(id) + pg_stat_get_xact_numscans(id)) FROM unnest(%L::oid[]) AS id); END $body$ $$,
		ARRAY(SELECT oid FROM pg_class WHERE relnamespace = 'pg_catalog'::regnamespace AND relkind IN ('r', 'i') ORDER BY oid)); END $do$`
)

var (
	instructionCountPattern = regexp.MustCompile(`(?m)^summary: (\d+)`)
	lockTableReadPattern    = regexp.MustCompile(`(?m)^cfn=GetLockStatusData\ncalls=(\d+)`)
)

// profile is what a backend has done for some messages.
type profile struct{ instructionCount, catalogScanCount, lockTableReadCount int }

// profiler is a backend under callgrind.
type profiler struct {
	t                         *testing.T
	conn                      *pgconn.HijackedConn
	dumpPath                  string
	dumpCount                 int
	markerOID, scanCounterOID uint32
}

// startProfiler kills the cluster's nodes, restarts cell-1 under callgrind, and logs in like recorded.
func startProfiler(t *testing.T, cluster *testcluster.Cluster, recorded *session) *profiler {
	for _, node := range cluster.Nodes {
		cluster.Kill(node.Name)
	}
	p, server, adminDSN := &profiler{t: t}, cluster.Cells[0].GetPrimary(), cluster.GetAdminDSN(1)
	p.markerOID = pgtest.QueryValue[uint32](t, adminDSN, "SELECT $1::regproc::oid", markerFunction)
	p.scanCounterOID = pgtest.QueryValue[uint32](t, adminDSN, "SELECT 'public.count_catalog_scans'::regproc::oid")
	require.NoError(t, server.Stop(t.Context()))
	// The server runs as another user than root.
	directory, err := os.MkdirTemp("", "cellshift-callgrind-")
	require.NoError(t, err)
	// Each of its processes writes a file when it exits.
	t.Cleanup(func() { require.NoError(t, errors.Join(server.Crash(context.Background()), os.RemoveAll(directory))) })
	require.NoError(t, os.Chmod(directory, 0o777))
	script := fmt.Sprintf("#!/bin/sh\nexec valgrind --quiet --tool=callgrind --vgdb=no --compress-strings=no --dump-line=no --dump-before=%s --callgrind-out-file='%s/callgrind.%%p' '%s/postgres' \"$@\"\n",
		markerFunction, directory, server.BinDirectory)
	require.NoError(t, os.WriteFile(filepath.Join(directory, "postgres"), []byte(script), 0o755))
	server.BinDirectory = directory
	require.NoError(t, server.Start(t.Context()))
	pgtest.Exec(t, adminDSN+"&connect_timeout=120", "SELECT cellshift.confirm_server()")

	config, err := pgconn.ParseConfig(string(postgres.FormatDSN(postgres.AppRole, cluster.AppPassword, local.Database, server.GetAddress())))
	require.NoError(t, err)
	config.RuntimeParams = recorded.parameters
	conn, err := pgconn.ConnectConfig(t.Context(), config)
	require.NoError(t, err)
	p.conn, err = conn.Hijack()
	require.NoError(t, err)
	t.Cleanup(func() { _ = p.conn.Conn.Close() })
	p.dumpPath = fmt.Sprintf("%s/callgrind.%d", directory, p.conn.PID)
	return p
}

// replayMessages fails the test on any error of the server, after which the backend would skip work.
func (p *profiler) replayMessages(messages recording) {
	var output []byte
	for _, message := range messages {
		output = append(output, message.Message...)
	}
	p.exchangeMessages(output, messages.countMessages(wire.Query, wire.Sync))
}

// exchangeMessages returns the result of the last function call among the responses.
func (p *profiler) exchangeMessages(output []byte, readyCount int) (result string) {
	require.NoError(p.t, p.conn.Conn.SetDeadline(time.Now().Add(testcluster.Timeout)))
	// The server stops reading while its responses are unread. The loop reports a failure.
	go func() { _, _ = p.conn.Conn.Write(output) }()
	for readyCount > 0 {
		response, err := p.conn.Frontend.Receive()
		require.NoError(p.t, err)
		switch response := response.(type) {
		case *pgproto3.ErrorResponse:
			require.NoError(p.t, pgconn.ErrorResponseToPgError(response), "error in the replay")
		case *pgproto3.FunctionCallResponse:
			result = string(response.Result)
		case *pgproto3.ReadyForQuery:
			readyCount--
		}
	}
	return result
}

// callFunction does not send a query, which would replace the unnamed statement of the recording.
func (p *profiler) callFunction(oid uint32) string {
	return p.exchangeMessages(wire.AppendEncoded(nil, &pgproto3.FunctionCall{Function: oid}), 1)
}

func (p *profiler) countCatalogScans() int {
	count, err := strconv.Atoi(p.callFunction(p.scanCounterOID))
	require.NoError(p.t, err)
	return count
}

func (p *profiler) profileMessages(messages recording) profile {
	initialScanCount := p.countCatalogScans()
	p.callFunction(p.markerOID)
	p.replayMessages(messages)
	p.callFunction(p.markerOID)
	p.dumpCount += 2
	dump, err := os.ReadFile(fmt.Sprint(p.dumpPath, ".", p.dumpCount))
	require.NoError(p.t, err)
	return profile{
		instructionCount: p.sumMatches(instructionCountPattern, dump), lockTableReadCount: p.sumMatches(lockTableReadPattern, dump),
		catalogScanCount: p.countCatalogScans() - initialScanCount,
	}
}

func (p *profiler) sumMatches(pattern *regexp.Regexp, dump []byte) (sum int) {
	for _, match := range pattern.FindAllSubmatch(dump, -1) {
		count, err := strconv.Atoi(string(match[1]))
		require.NoError(p.t, err)
		sum += count
	}
	return sum
}

// requireWorkingCounters guards against a build of PostgreSQL in which the counts are always zero.
func (p *profiler) requireWorkingCounters() {
	result := p.profileMessages(recording{{Message: wire.AppendText(nil, wire.Query, "SELECT count(*) FROM pg_locks, pg_am")}})
	require.Equal(p.t, 1, result.lockTableReadCount)
	require.Positive(p.t, result.catalogScanCount)
	require.Positive(p.t, result.instructionCount)
}
