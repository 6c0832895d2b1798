package global

import (
	"regexp"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/stretchr/testify/require"
)

func TestRemedyOfARefusedDeletionWorks(t *testing.T) {
	t.Parallel()
	f := newFixture(t, `CREATE TABLE "Seats %s" (id int PRIMARY KEY, org int, user_id int NOT NULL CONSTRAINT "seat's user" REFERENCES users ON UPDATE CASCADE ON DELETE RESTRICT DEFERRABLE INITIALLY DEFERRED);
		CREATE TABLE invoices (org int, seat_id int REFERENCES "Seats %s", payer_id int);
		CREATE TABLE keys (seat_id int REFERENCES "Seats %s" ON DELETE SET DEFAULT);`,
		"  keys: {parent: {column: seat_id, table: '\"Seats %s\"'}}\nreferences:\n")
	f.tenancyFile += "  - {from: invoices, column: payer_id, to: users}\n"
	f.install()
	f.startReplication()
	f.home.execSQL("INSERT INTO users VALUES (1)")
	f.replica.execSQL(`INSERT INTO "Seats %s" VALUES (1, 1, 1); INSERT INTO invoices VALUES (1, 1, 1); INSERT INTO keys VALUES (1)`)

	var refusal *pgconn.PgError
	require.ErrorAs(t, f.home.trySQL("DELETE FROM users"), &refusal)
	statements := regexp.MustCompile(`(?m)^ALTER TABLE .*`).FindAllString(refusal.Hint, -1)
	require.Len(t, statements, 3, refusal.Hint)
	require.Contains(t, statements[0], "ON UPDATE CASCADE ON DELETE CASCADE DEFERRABLE INITIALLY DEFERRED;")
	f.home.execSQL(strings.Join(statements, ""))
	f.replica.execSQL(strings.Join(statements, ""))
	f.tenancyFile = strings.Replace(f.tenancyFile, "- {from: invoices, column: payer_id, to: users}", regexp.MustCompile("`(- \\{from: .*?)`").FindStringSubmatch(refusal.Hint)[1], 1)
	f.install()

	f.home.execSQL("DELETE FROM users")
	f.requireReplicated()
	require.Equal(t, "(1,,1) 0", f.replica.queryText(`SELECT concat(invoices, ' ', (SELECT count(*) FROM "Seats %s") + (SELECT count(*) FROM keys)) FROM invoices`))
}
