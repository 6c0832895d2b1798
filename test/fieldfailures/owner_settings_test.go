package fieldfailures

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	cellshiftv1 "github.com/cellshift/cellshift/api/cellshift/v1"
)

// requireOwnerSQL creates a function that fails without the schema of app's name on its search_path, or if it can become a superuser.
const requireOwnerSQL = `CREATE SCHEMA app; CREATE FUNCTION app.get_argument(int) RETURNS int LANGUAGE sql IMMUTABLE RETURN $1;
	CREATE FUNCTION public.require_owner(int) RETURNS int LANGUAGE plpgsql IMMUTABLE PARALLEL UNSAFE AS $$ BEGIN
	IF session_user = 'postgres' AND current_setting('application_name') = 'cellshift' THEN RAISE 'require_owner runs as %', session_user; END IF;
	IF current_setting('search_path') !~ '^pg_catalog' THEN RETURN get_argument($1); END IF;
	RETURN $1; END $$; SET search_path = public;`

func TestTableWithForcedRowSecurityAndFunctionsMoves(t *testing.T) {
	t.Parallel()
	const insertSQL = `INSERT INTO ledger (organization_id, amount, amounts, wrapped, code, flags, currency_id)
		SELECT 1, g, ARRAY[g], ROW(g, 'a')::entry, 'ab', B'101', 1 FROM generate_series(%d, %d) g;`
	f := newFixture(t, application{
		schema: requireOwnerSQL + `
			CREATE DOMAIN positive AS int CHECK (require_owner(VALUE) > 0); CREATE TYPE entry AS (amount positive, label text);
			CREATE TABLE currencies (id int PRIMARY KEY, rate positive);
			CREATE TABLE ledger (id int GENERATED ALWAYS AS IDENTITY PRIMARY KEY, organization_id bigint NOT NULL, amount positive, amounts positive[], wrapped entry,
				code char(4), flags bit(3), currency_id int REFERENCES currencies, total int GENERATED ALWAYS AS (require_owner(amount)) STORED CHECK (require_owner(total) > 0));
			CREATE UNIQUE INDEX ON ledger (require_owner(amount));
			CREATE INDEX ON ledger (require_owner(total));
			ALTER TABLE ledger ENABLE ROW LEVEL SECURITY, FORCE ROW LEVEL SECURITY;
			CREATE POLICY own ON ledger USING (session_user = 'app');
			CREATE TABLE flags (id int PRIMARY KEY, organization_id bigint NOT NULL CHECK (query_to_xml('SELECT public.require_owner(1)', true, true, '') IS NOT NULL));`,
		rules:      "  currencies: {kind: shared, immutable: true}\n",
		sourceRows: "INSERT INTO currencies VALUES (1, 1); INSERT INTO flags VALUES (1, 1);" + fmt.Sprintf(insertSQL, 1, 50),
	})
	require.NotContains(t, f.MustRun("move", "plan", "1", "--to", "cell-2"), "runs as")
	f.startReadyMove()
	f.execSQL(source, fmt.Sprintf(insertSQL, 51, 60)+"UPDATE ledger SET amount = amount + 100 WHERE id < 5")
	f.rewriteImmutableRows("SET search_path = app, public; SET ROLE app; UPDATE currencies SET rate = 2")
	f.finishMove()
	f.requireCopied("TABLE ledger", "TABLE currencies", "TABLE flags")
	for _, name := range []string{"cell-1", "cell-2"} {
		require.NotRegexp(t, "runs as [a-z]", f.ReadLog(name))
	}
}

func TestSettingsOfAnotherLoginRoleFailTheMoveUntilTheOwnerHasThem(t *testing.T) {
	t.Parallel()
	f := newFixture(t, application{
		schema: `CREATE FUNCTION get_day(timestamptz) RETURNS date LANGUAGE plpgsql IMMUTABLE AS 'BEGIN RETURN $1::date; END';
			CREATE TABLE sales (id int PRIMARY KEY, organization_id bigint NOT NULL, sold_at timestamptz, day date GENERATED ALWAYS AS (get_day(sold_at)) STORED)`,
		adminSchema: "ALTER DATABASE app SET TimeZone = 'UTC'",
		sourceRows:  "SET TimeZone = 'Asia/Tokyo'; INSERT INTO sales VALUES (1, 1, '2026-03-02 12:00'), (2, 1, '2026-03-02 08:00')",
	})
	f.startMove()
	message := f.WaitForPhase(f.tenant, cellshiftv1.Phase_PHASE_FAILED).GetError()
	for _, expected := range []string{"row (id) = (2) of table public.sales", "generated columns (day)", "settings of role app"} {
		require.Contains(t, message, expected)
	}
	require.Equal(t, "cell-1", f.GetRoute(f.tenant).GetCell())

	f.ExecOnCells("ALTER ROLE app SET TimeZone = 'Asia/Tokyo'")
	f.startReadyMove()
	f.finishMove()
	f.requireRows(target, "SELECT id, day FROM sales", "(1,2026-03-02)", "(2,2026-03-02)")
}
