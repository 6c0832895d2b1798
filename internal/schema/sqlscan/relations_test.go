package sqlscan

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestHasReadRelation(t *testing.T) {
	for sql, expected := range map[string]string{
		`SELECT a, b FROM c, "D".e AS f, ONLY G ORDER BY h, i`:                     ".c D.e .g",
		`SELECT * FROM (SELECT a, b) AS c (d, e), f`:                               ".f",
		`SELECT * FROM (a JOIN b USING (c, d)) JOIN e ON f = ANY (ARRAY[g, h]), i`: ".a .b .e .i",
		`SELECT * FROM a(b, c), /* comment */ db . d . e`:                          "d.e",
		`SELECT * FROM a JOIN b ON a.order = 1, c`:                                 ".a .b .c",
		`SELECT a IS DISTINCT FROM b, c`:                                           "",
		`SELECT a FROM b UNION SELECT c, d; TABLE e`:                               ".b .e",
		`SELECT * FROM ((TABLE a)) b, LATERAL (SELECT c, d FROM e) f`:              ".a .e",
		`DO $$ BEGIN EXECUTE format('SELECT * FROM a_%I', b); END $$`:              ".a_0",
		`EXECUTE 'SELECT * FROM a_' || quote_ident(b) USING c, d`:                  ".a_0",
		`SELECT ) FROM ] a.`: "",
	} {
		var names []string
		require.False(t, HasReadRelation(sql, false, func(relation RelationName) bool {
			names = append(names, relation.Schema+"."+relation.Name)
			return false
		}))
		require.Equal(t, expected, strings.Join(names, " "), sql)
	}
}
