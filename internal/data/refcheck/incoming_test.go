package refcheck_test

import (
	"testing"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"

	"github.com/cellshift/cellshift/internal/data/refcheck"
	"github.com/cellshift/cellshift/internal/tenancy"
)

func TestLargeDeletionFindsReferrersWithoutScanningIndexedTables(t *testing.T) {
	t.Parallel()
	cell := createCell(t, "source", rangesFile, `
		CREATE TABLE orgs (id int PRIMARY KEY); INSERT INTO orgs VALUES (1), (2);
		CREATE TABLE projects (id int PRIMARY KEY, org int); INSERT INTO projects VALUES (1, 1), (2, 2);
		CREATE TABLE members (id int PRIMARY KEY, org int); INSERT INTO members SELECT n, CASE WHEN n <= 5000 THEN 1 ELSE 2 END FROM generate_series(1, 6000) n;
		CREATE TABLE events (id int PRIMARY KEY, org int, member int REFERENCES members); INSERT INTO events SELECT n, 2, 4999 + n FROM generate_series(1, 1000) n;
		CREATE TABLE marks (id int PRIMARY KEY, org int, member int REFERENCES members); INSERT INTO marks SELECT n, 2, 4998 + n FROM generate_series(1, 1000) n;
		CREATE TABLE notes (id int PRIMARY KEY, project int, member int REFERENCES members); INSERT INTO notes SELECT n, 2, 4997 + n FROM generate_series(1, 1000) n;
		CREATE INDEX ON events (member); CREATE INDEX ON notes (member); CREATE INDEX ON marks (member) WHERE org = 1; ANALYZE`)
	require.NoError(t, cell.Pool.Use(t.Context(), func(conn *pgx.Conn) error {
		_, err := conn.Exec(t.Context(), "BEGIN; SET LOCAL session_replication_role = replica")
		require.NoError(t, err)
		members := cell.Schema.GetTable(tenancy.TableName{Schema: "public", Name: "members"})
		rowCount, violations, err := refcheck.Referrers{Tenant: "1", Cell: cell}.DeleteUnreferenced(t.Context(), conn, members, func(resultSQL string) string {
			return "WITH deleted AS (DELETE FROM public.members WHERE org = 1 RETURNING *) SELECT " + resultSQL + " FROM deleted t"
		})
		require.NoError(t, err)
		require.EqualValues(t, 5000, rowCount)
		require.Len(t, violations, 3)
		for index, expected := range []string{`events .* by 1 row `, `marks .* by 2 rows `, `notes .* by 3 rows `} {
			require.Regexp(t, expected, violations[index].Description)
		}

		var scannedTables, hashJoinSetting string
		require.NoError(t, conn.QueryRow(t.Context(), `SELECT string_agg(relname, ','), current_setting('enable_hashjoin') FROM pg_stat_xact_user_tables
			WHERE relname IN ('events', 'marks', 'notes') AND seq_scan > 0`).Scan(&scannedTables, &hashJoinSetting))
		require.Equal(t, "marks", scannedTables)
		require.Equal(t, "on", hashJoinSetting)
		_, err = conn.Exec(t.Context(), "ROLLBACK")
		return err
	}))
}
