package fence_test

import (
	"fmt"
	"regexp"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cellshift/cellshift/internal/cell/fence"
	"github.com/cellshift/cellshift/internal/local/pgtest"
)

// Each table has a row for each owner, and a nullable owner column of the type under test.
const (
	imageTables = `CREATE DOMAIN number AS bigint CHECK (VALUE > 0); CREATE COLLATION folded (provider = icu, locale = 'und-u-ks-level2', deterministic = false);
		CREATE TABLE leaf (id %[1]s PRIMARY KEY, org_id %[1]s, n int, code %[1]s);
		CREATE TABLE parent (LIKE leaf INCLUDING ALL, UNIQUE (code)); CREATE TABLE child (LIKE leaf INCLUDING ALL);
		CREATE TABLE split (LIKE leaf INCLUDING ALL) PARTITION BY LIST (id);
		CREATE TABLE split_1 PARTITION OF split FOR VALUES IN ('9'); CREATE TABLE split_2 PARTITION OF split DEFAULT;` + imageRows
	imageRows = `INSERT INTO leaf VALUES ('1', '1', 0, '1'), ('2', '2', 0, '2'), ('3', NULL, 0, NULL), ('4', '1', 0, NULL);
		INSERT INTO parent TABLE leaf; INSERT INTO child TABLE leaf; INSERT INTO split TABLE leaf;`
	imageRules = "  public.child: {parent: {column: org_id, table: public.parent, key: code}}\n"
)

// listImageWrites maps each statement to whether its old or new row belongs to tenant 1.
func listImageWrites() map[string]bool {
	writes := map[string]bool{}
	for _, table := range []string{"leaf", "parent", "child", "split"} {
		for index, owner := range []string{"'1'", "'2'", "NULL", "'1'"} {
			writes[fmt.Sprintf("INSERT INTO %s VALUES ('9', %s)", table, owner)] = owner == "'1'"
			writes[fmt.Sprintf("DELETE FROM %s WHERE id = '%d'", table, index+1)] = owner == "'1'"
			for _, change := range []string{"n = 1", "id = '9'", "code = '9'", "code = NULL", "org_id = '1'", "org_id = '2'", "org_id = NULL"} {
				writes[fmt.Sprintf("UPDATE %s SET %s WHERE id = '%d'", table, change, index+1)] = owner == "'1'" || change == "org_id = '1'"
			}
		}
	}
	return writes
}

var tablePattern, keyPattern = regexp.MustCompile(`leaf|parent|child|split`), regexp.MustCompile(`(?: id = |\()'(\d)'`)

// listExpectedMessages returns a row message for each primary key in sql.
func listExpectedMessages(sql string) (messages []string) {
	for _, match := range keyPattern.FindAllStringSubmatch(sql, -1) {
		messages = append(messages, "r 1 "+tablePattern.FindString(sql)+" "+match[1])
	}
	return messages
}

func TestEveryPairOfRowImagesIsFenced(t *testing.T) {
	t.Parallel()
	for _, hasEventTriggers := range []bool{true, false} {
		for _, types := range [][]string{{"int", "number"}, {"text", "text COLLATE folded"}} {
			t.Run(fmt.Sprint(types, hasEventTriggers), func(t *testing.T) {
				t.Parallel()
				newDatabase := newUnprivilegedDatabase
				if hasEventTriggers {
					newDatabase = func(t *testing.T) pgtest.Database { return pgtest.NewDatabase(t) }
				}
				f := newFixtureIn(t, newDatabase(t), fmt.Sprintf(imageTables, types[0]), imageRules)
				f.startLog()
				f.beginExport()
				mover := f.connectMover()
				f.execute(mover, "SET search_path = public")
				migrator := f.connectApp("")
				checkWrites := func(checkWrite func(sql string, affectsTenant bool)) {
					for index := range types {
						for sql, affectsTenant := range listImageWrites() {
							f.execute(f.app, "BEGIN")
							checkWrite(sql, affectsTenant)
							f.execute(f.app, "ROLLBACK")
						}
						for _, table := range []string{"leaf", "parent", "child", "split"} {
							f.execute(migrator, fmt.Sprintf("ALTER TABLE %s ALTER org_id TYPE %s USING org_id::text::int, ALTER code TYPE %[2]s USING code::text::int", table, types[(index+1)%len(types)]))
						}
					}
				}
				checkWrites(func(sql string, affectsTenant bool) {
					f.execute(f.app, sql)
					if affectsTenant {
						require.Equal(t, "false", f.queryText(f.admin, "pg_try_advisory_xact_lock(cellshift.get_write_lock('1'))"), sql)
						f.execute(f.app, "COMMIT")
						require.Subset(t, f.readLog(), listExpectedMessages(sql), sql)
						f.execute(mover, "DELETE FROM leaf; DELETE FROM parent; DELETE FROM child; DELETE FROM split;"+imageRows)
					}
				})
				require.NoError(t, f.freeze(1).Seal(f.ctx, "cell-2"))
				checkWrites(func(sql string, affectsTenant bool) {
					if affectsTenant {
						f.requireRefused(fence.StateSealed, sql)
					} else {
						f.execute(f.app, sql)
					}
				})
			})
		}
	}
}
