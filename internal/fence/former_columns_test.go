package fence_test

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestFormerOwnerColumnRefusesOnlyRowsOfADepartedTenant(t *testing.T) {
	t.Parallel()
	f := newFixtureIn(t, newUnprivilegedDatabase(t), `CREATE TABLE reply (id bigint PRIMARY KEY, reply_id bigint REFERENCES reply, project_id bigint REFERENCES project);
		INSERT INTO reply VALUES (1, NULL, 10), (2, 1, NULL);`,
		"  reply: {any_of: [{parent: {column: reply_id, table: reply}}, {parent: {column: project_id, table: project}}]}\n")
	f.moveAway()
	f.execute(f.app, "ALTER TABLE project RENAME org_id TO old_org_id; ALTER TABLE project ADD org_id bigint")
	for range 2 {
		require.ErrorContains(t, f.try(f.app, "INSERT INTO reply VALUES (3, 2, NULL)"), `replaced column "old_org_id" of table public.project`)
		f.execute(f.app, `BEGIN; INSERT INTO project VALUES (30); INSERT INTO note VALUES (300, 30); INSERT INTO attachment VALUES (3000, 300);
			INSERT INTO reply VALUES (4, 4, 30), (5, 4, NULL); DELETE FROM reply WHERE id = 5; ROLLBACK`)
		f.install()
	}
}
