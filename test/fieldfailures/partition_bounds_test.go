package fieldfailures

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestTargetMustAcceptTheRowsThatTheSourceAccepts(t *testing.T) {
	t.Parallel()
	f := newFixture(t, application{})
	createTable := func(cellNumber int, layout string) {
		parts := strings.Split(layout, "; ")
		sql := "DROP TABLE IF EXISTS readings; CREATE TABLE readings (organization_id bigint NOT NULL, day int NOT NULL, kind text) PARTITION BY " + parts[0]
		for index, bound := range parts[1:] {
			sql += fmt.Sprintf("; CREATE TABLE readings_%d_%d PARTITION OF readings %s", cellNumber, index, strings.Replace(bound, "*", "FOR VALUES", 1))
		}
		f.execSQL(cellNumber, sql)
	}
	for _, test := range []struct{ source, target, expectedGap string }{
		{"RANGE (day); * FROM (-5) TO (9)", "RANGE (day); * FROM (-9) TO (3); * FROM (3) TO (MAXVALUE)", ""},
		{"RANGE (day); * FROM (-5) TO (9)", "RANGE (day); * FROM (-9) TO (3); * FROM (4) TO (MAXVALUE)", "(3)"},
		{"RANGE (day); * FROM (MINVALUE) TO (9)", "RANGE (day); * FROM (0) TO (9)", "(-2147483648)"},
		{"RANGE (day, kind); * FROM (1, 'a') TO (1, 'z')", "RANGE (day, kind); * FROM (1, 'a') TO (1, 'm')", "(1,m)"},
		{"LIST (kind); * IN ('a', 'it''s')", "LIST (kind); * IN ('a')", "(it's)"},
		{"LIST (kind); * IN ('a'); DEFAULT", "LIST (kind); * IN ('a')", "()"},
		{"LIST (kind); * IN ('a', 'b')", "RANGE (day); DEFAULT", ""},
		{"LIST (organization_id); * IN (1); * IN (2); DEFAULT", "LIST (organization_id); * IN (1)", ""},
		{"LIST (organization_id); * IN (1); * IN (2)", "LIST (organization_id); * IN (2)", "(1)"},
		{"HASH (day); * WITH (MODULUS 2, REMAINDER 0); * WITH (MODULUS 2, REMAINDER 1)", "HASH (day); * WITH (MODULUS 1, REMAINDER 0)", ""},
		{"LIST (lower(kind)); * IN ('a'); * IN ('b')", "LIST (lower(kind)); * IN ('a')", "readings_1_1"},
	} {
		createTable(source, test.source)
		createTable(target, test.target)
		f.MustRun("tenancy", "apply", f.WriteTenancyFile("tenancy.yaml", baseTenancyFile))
		result := f.Run("move", "plan", "1", "--to", "cell-2")
		if test.expectedGap == "" {
			require.Zero(t, result.ExitCode, "%v: %s%s", test, result.Stdout, result.Stderr)
		} else {
			require.Contains(t, strings.Join(strings.Fields(result.Stdout), " "), test.expectedGap+", which cell cell-1 accepts", "%v: %s", test, result.Stderr)
		}
	}
	f.MustRun("tenancy", "apply", f.WriteTenancyFile("tenancy.yaml", baseTenancyFile+"allowed_differences: ['table public.readings: partitions']\n"))
	f.runMoveCommand("plan", "--to", "cell-2")
}
