package collisions

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cellshift/cellshift/internal/local/pgtest"
)

func TestRouterSessionCannotWriteWithAnIDFromBeforeTheRemap(t *testing.T) {
	t.Parallel()
	c := startCluster(t, remapDDL, getSeedSQL(1, 2, "a"), getSeedSQL(9, 3, "z"), remapTenancy)
	client, resident := pgtest.Connect(t, c.GetTenantDSN(1, movingTenant)), pgtest.Connect(t, c.GetTenantDSN(1, "9"))
	readID := func() (id int64) {
		require.NoError(t, client.QueryRow(t.Context(), "SELECT id FROM proj WHERE name = 'a1'").Scan(&id))
		return id
	}
	oldID, residentRows := readID(), readRows(t, c.GetAdminDSN(2), listGraphQueries(9)...)
	c.MustRun("move", "start", "1", "--to", "cell-2", "--on-collision", "remap", "--wait")
	newID := readID()

	// No trigger sees a read, so only the query's own test of the tenant hides the resident's row.
	const readSQL = "SELECT ARRAY(SELECT name FROM proj WHERE id = %d AND %s)"
	require.Equal(t, []string{"z1"}, pgtest.QueryValue[[]string](t, c.GetTenantDSN(1, movingTenant), fmt.Sprintf(readSQL, oldID, "true")))
	require.Empty(t, pgtest.QueryValue[[]string](t, c.GetTenantDSN(1, movingTenant), fmt.Sprintf(readSQL, oldID, "org = 1")))

	statements := []string{"INSERT INTO event VALUES ($1, 'late')", "UPDATE issue SET name = name || '+' WHERE proj = $1", "DELETE FROM proj WHERE id = $1"}
	for _, sql := range statements {
		_, err := client.Exec(t.Context(), sql, oldID)
		require.ErrorContains(t, err, "which a move of tenant 1 has remapped (SQLSTATE 55000)", sql)
	}
	require.Equal(t, residentRows, readRows(t, c.GetAdminDSN(2), listGraphQueries(9)...))
	for _, sql := range statements[:2] {
		_, err := client.Exec(t.Context(), sql, newID)
		require.NoError(t, err, sql)
		_, err = resident.Exec(t.Context(), sql, oldID)
		require.NoError(t, err, sql)
	}

	// No foreign key protects this table.
	c.MustRun("move", "revert", "1")
	_, err := client.Exec(t.Context(), statements[0], newID)
	require.ErrorContains(t, err, "which a move of tenant 1 has remapped")
	_, err = client.Exec(t.Context(), statements[0], oldID)
	require.NoError(t, err)
}
