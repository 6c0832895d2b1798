package router_test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/stretchr/testify/require"

	"github.com/cellshift/cellshift/internal/pg"
)

const scopeObservationSQL = "SELECT current_setting('cellshift.tenant'), current_setting('work_mem')"

// In these statements, # stands for a random tenant.
var scopeStatements = []string{
	scopeObservationSQL, scopeObservationSQL, scopeObservationSQL, "BEGIN", "BEGIN", "COMMIT", "ROLLBACK", "COMMIT AND CHAIN", "ROLLBACK AND CHAIN",
	"SAVEPOINT a", "SAVEPOINT b", "ROLLBACK TO a", "ROLLBACK TO b", "RELEASE a", "SELECT 1 / 0", "RESET ALL", "RESET cellshift.tenant",
	"SET cellshift.tenant = '#'", "SET LOCAL cellshift.tenant = '#'", "SELECT set_config('cellshift.tenant', '#', false)",
	"SELECT set_config('cellshift.tenant', '#', true)", "SET work_mem = '1#MB'", "SET LOCAL work_mem = '2#MB'",
}

// runRequest sends statements as one query string or as one pipeline, and returns their rows.
func (f *fixture) runRequest(conn *pgx.Conn, statements []string, isPipeline bool) (rows string, err error) {
	var reader *pgconn.MultiResultReader
	if isPipeline {
		var batch pgconn.Batch
		for _, sql := range statements {
			batch.ExecParams(sql, nil, nil, nil, nil)
		}
		reader = conn.PgConn().ExecBatch(f.ctx, &batch)
	} else {
		reader = conn.PgConn().Exec(f.ctx, strings.Join(statements, "; "))
	}
	results, err := reader.ReadAll()
	for _, result := range results {
		for _, row := range result.Rows {
			rows += fmt.Sprintf("%s", row)
		}
	}
	return rows, err
}

func TestSettingBeforeAChangeOfTenantInAPipelineIsKept(t *testing.T) {
	f := newFixture(t)
	conn := f.connectClient("app@1")
	_, err := f.runRequest(conn, []string{"SET work_mem = '9MB'", "SET cellshift.tenant = '3'"}, true)
	require.NoError(t, err)
	require.Equal(t, "9MB", f.queryText(conn, "SHOW work_mem"))
}

func TestFailedRequestKeepsTheCommittedTenant(t *testing.T) {
	f := newFixture(t)
	for _, isPipeline := range []bool{false, true} {
		conn := f.connectClient("app@1", editsSetting, "on")
		_, err := f.runRequest(conn, []string{"SET cellshift.tenant = '3'", "COMMIT", "SELECT 1 / 0", "RESET ALL"}, isPipeline)
		f.requireCode(pgerrcode.DivisionByZero, err)
		require.Equal(t, "3", f.queryText(conn, tenantSQL))
	}
}

func TestRandomChangesOfTenantEqualADirectConnection(t *testing.T) {
	for _, allowsEdits := range []bool{false, true} {
		t.Run(fmt.Sprint("edits=", allowsEdits), func(t *testing.T) { compareRandomRequests(t, allowsEdits) })
	}
}

// Each trial ends when the router refuses a change of tenant, or a string that needs edits. Until then, every row equals that of a direct connection.
func compareRandomRequests(t *testing.T, allowsEdits bool) {
	const trialCount, requestCount = 1000, 8
	f := newFixture(t)
	config, err := pgx.ParseConfig(string(f.cells[0].AppDSN))
	require.NoError(t, err)
	config.RuntimeParams["cellshift.tenant"], config.RuntimeParams["work_mem"] = "1", "9MB"
	direct, err := pgx.ConnectConfig(f.ctx, config)
	require.NoError(t, err)
	defer pg.Close(direct)
	routed, refusalCount := f.connectClient("app@1", "work_mem", "9MB", editsSetting, fmt.Sprint(allowsEdits)), 0
	for seed := range uint64(trialCount) {
		// The timeout detects a request that hangs. One for all trials would measure the machine's speed instead.
		var cancel context.CancelFunc
		f.ctx, cancel = context.WithTimeout(t.Context(), testTimeout)
		t.Cleanup(cancel)
		random := rand.New(rand.NewPCG(seed, 0))
		var history []string
		for range requestCount {
			statements, isPipeline := make([]string, 1+random.IntN(2)*random.IntN(4)), random.IntN(2) == 0
			for index := range statements {
				statements[index] = strings.ReplaceAll(scopeStatements[random.IntN(len(scopeStatements))], "#", fmt.Sprint(1+random.IntN(3)))
			}
			actual, actualErr := f.runRequest(routed, statements, isPipeline)
			expected, expectedErr := f.runRequest(direct, statements, isPipeline)
			// A query string cannot both end a failed transaction and change the tenant.
			isCompoundString := !isPipeline && len(statements) > 1
			if pg.HasCode(actualErr, pgerrcode.ActiveSQLTransaction) || isCompoundString && !allowsEdits && pg.HasCode(actualErr, pgerrcode.FeatureNotSupported) ||
				isCompoundString && pg.HasCode(actualErr, pgerrcode.InFailedSQLTransaction) && !pg.HasCode(expectedErr, pgerrcode.InFailedSQLTransaction) {
				refusalCount++
				break
			}
			history = append(history, fmt.Sprintf("%s (pipeline %t): %s %v", strings.Join(statements, "; "), isPipeline, actual, actualErr))
			const format = "%s, failed %t, status %c"
			require.Equal(t, fmt.Sprintf(format, expected, expectedErr != nil, direct.PgConn().TxStatus()),
				fmt.Sprintf(format, actual, actualErr != nil, routed.PgConn().TxStatus()), "seed %d:\n%s", seed, strings.Join(history, "\n"))
		}
		f.executeSQL(routed, "ROLLBACK", "RESET ALL")
		f.executeSQL(direct, "ROLLBACK", "RESET ALL")
	}
	t.Logf("%d of %d trials ended with a refusal", refusalCount, trialCount)
	require.Less(t, refusalCount, trialCount*2/3)
}
