package fence_test

import (
	"testing"

	"github.com/cellshift/cellshift/internal/cell/fence"
	"github.com/cellshift/cellshift/internal/local/pgtest"
)

func TestParentColumnStaysFencedAsText(t *testing.T) {
	t.Parallel()
	for _, database := range []pgtest.Database{pgtest.NewDatabase(t), newUnprivilegedDatabase(t)} {
		f := newFixtureIn(t, database, `CREATE TABLE board (id bigint PRIMARY KEY, org_id bigint NOT NULL);
			CREATE TABLE card (id int PRIMARY KEY, board_id bigint, n int); CREATE TABLE vote (id int PRIMARY KEY, card_id int, n int);
			INSERT INTO board VALUES (1, 1), (2, 2); INSERT INTO card VALUES (1, 1), (2, 2); INSERT INTO vote VALUES (1, 1), (2, 2)`, `
  card: {parent: {column: board_id, table: board}}
  vote: {parent: {column: card_id, table: card}}`)
		f.moveAway()
		for _, migration := range []string{"ALTER TABLE card ALTER board_id TYPE varchar(40)", "ALTER TABLE board ALTER id TYPE text"} {
			f.execute(f.app, migration)
			f.requireRefused(fence.StateSealed, "UPDATE card SET n = 1 WHERE id = 1", "UPDATE vote SET n = 1 WHERE id = 1", "INSERT INTO card VALUES (3, '1')")
			f.execute(f.app, "UPDATE card SET n = 1 WHERE id = 2; UPDATE vote SET n = 1 WHERE id = 2; INSERT INTO card VALUES (3, '2'); DELETE FROM card WHERE id = 3")
		}
	}
}
