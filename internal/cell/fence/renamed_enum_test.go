package fence_test

import (
	"testing"

	"github.com/cellshift/cellshift/internal/cell/fence"
	"github.com/cellshift/cellshift/internal/local/pgtest"
)

func TestRenamedEnumStaysFencedBeforeTheNextInstallation(t *testing.T) {
	t.Parallel()
	for _, database := range []pgtest.Database{pgtest.NewDatabase(t), newUnprivilegedDatabase(t)} {
		f := newFixtureIn(t, database, `CREATE TYPE kind AS ENUM ('Org (100%)', 'Other'); CREATE DOMAIN kind_domain AS kind;
			CREATE TABLE setting (id int PRIMARY KEY, kind kind NOT NULL, model bigint NOT NULL, n int);
			CREATE TABLE revision (id int PRIMARY KEY, setting_id int NOT NULL REFERENCES setting, n int);
			CREATE TABLE node (id int PRIMARY KEY, kind kind_domain, model bigint, parent_id int, n int);
			INSERT INTO setting VALUES (1, 'Org (100%)', 1), (2, 'Org (100%)', 2); INSERT INTO revision VALUES (1, 1), (2, 2);
			INSERT INTO node VALUES (11, 'Org (100%)', 1, NULL), (12, 'Org (100%)', 2, NULL), (1, NULL, NULL, 11), (2, NULL, NULL, 12)`, `
  setting: {any_of: [{column: model, when: {kind: "Org (100%)"}}]}
  revision: {parent: {column: setting_id, table: setting}}
  node: {any_of: [{column: model, when: {kind: "Org (100%)"}}, {parent: {column: parent_id, table: node}}]}`)
		f.moveAway()
		for index, migration := range []string{
			`ALTER TYPE kind RENAME VALUE 'Org (100%)' TO 'Firm''s \1'`, `ALTER TYPE kind RENAME TO "Kind"`, `ALTER TYPE "Kind" RENAME VALUE 'Firm''s \1' TO 'Firm'`,
		} {
			f.execute(f.app, migration)
			f.app = f.connectApp("")
			for _, table := range []string{"setting", "revision", "node"} {
				f.requireRefused(fence.StateSealed, "UPDATE "+table+" SET n = 1 WHERE id = 1")
				f.execute(f.app, "UPDATE "+table+" SET n = 1 WHERE id = 2")
			}
			if index == 1 {
				f.install()
			}
		}
	}
}
