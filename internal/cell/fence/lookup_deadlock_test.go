package fence_test

import (
	"testing"

	"github.com/jackc/pgerrcode"
	"github.com/stretchr/testify/require"

	"github.com/cellshift/cellshift/internal/cell/fence"
	"github.com/cellshift/cellshift/internal/pg"
)

func TestParentLookupYieldsToAMigration(t *testing.T) {
	t.Parallel()
	for _, tableName := range []string{"note", "label"} {
		t.Run(tableName, func(t *testing.T) {
			t.Parallel()
			f := newFixture(t, "CREATE TABLE label (id int PRIMARY KEY, project_id bigint, org bigint, n int); INSERT INTO label VALUES (200, 20, 2)",
				"  public.label: {any_of: [{parent: {column: project_id, table: public.project}}, {column: org}]}\n")
			require.NoError(t, fence.ForceSeal(f.ctx, f.admin, "1", 2, "cell-2"))
			writeSQL := "UPDATE " + tableName + " SET n = 1 WHERE id = 200"
			migration := f.connectAdmin()
			f.execute(migration, "SET deadlock_timeout = '1h'; BEGIN; ALTER TABLE project ADD archived_at timestamptz")
			result := f.startBlockedSQL(f.app, writeSQL)
			f.execute(migration, "ALTER TABLE "+tableName+" ADD archived_at timestamptz; COMMIT")
			err := <-result
			require.True(t, pg.HasCode(err, pgerrcode.SerializationFailure), err)

			t.Log("a write outlasts a lock whose holder does not wait for it")
			f.execute(migration, "BEGIN; LOCK project")
			result = f.startBlockedSQL(f.app, writeSQL)
			f.execute(migration, "SELECT pg_sleep(0.6); COMMIT")
			require.NoError(t, <-result)
		})
	}
}
