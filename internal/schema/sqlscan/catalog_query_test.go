package sqlscan

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestReadsCatalog(t *testing.T) {
	for sql, expected := range map[string]bool{
		"SELECT id, format_type, pg_type, regtype FROM payment WHERE (pg_class) = 1 ORDER BY id, pg_type": false,
		`SELECT f."pg_type" FROM format_type f JOIN payment ON (pg_type = coalesce(1, pg_type))`:          false,
		"SELECT (SELECT 1 FROM payment), pg_type, 1 AS regtype FROM (SELECT 1, pg_type FROM payment) p":   false,
		"SELECT oid FROM unnest($1) n, pg_type":                                                           true,
		"SELECT oid FROM a JOIN b ON (true), (pg_type CROSS JOIN c)":                                      true,
		`SELECT oid FROM "pg_catalog"."pg_type"`:                                                          true,
		"SELECT format_type($1, NULL)":                                                                    true,
		"SELECT $1::regtype::oid":                                                                         true,
		"SELECT CAST($1 AS regtype)":                                                                      true,
		"TABLE pg_enum":                                                                                   true,
	} {
		require.Equal(t, expected, ReadsCatalog(sql, false), sql)
	}
}
