package fieldfailures

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cellshift/cellshift/internal/domain"
	"github.com/cellshift/cellshift/internal/local/pgtest"
)

const encodedSchema = `
	CREATE TABLE organizations (id text PRIMARY KEY);
	CREATE TABLE "{name}" ("{name}_key" text PRIMARY KEY, organization_id text NOT NULL, body text, words text[], document json, length int GENERATED ALWAYS AS (octet_length(body)) STORED);
	CREATE TYPE pair AS (first text, second int);
	CREATE TABLE children (id int PRIMARY KEY, parent text NOT NULL, value pair);
	CREATE TABLE lines (organization_id text NOT NULL, line text)`

const encodedTenancyFile = `root: {table: organizations, key: id}
default_columns: [organization_id]
tables:
  children: {parent: {column: parent, table: '"{name}"'}}
`

// Each value is valid in its database, and the server's conversion to UTF8 refuses or changes it.
func TestBytesSurviveInEveryKindOfEncoding(t *testing.T) {
	t.Parallel()
	for _, sample := range []struct{ encoding, name, valueHex string }{
		{"SQL_ASCII", "größe", "e9ff80c3a9"}, {"WIN1252", "größe", "81e9"}, {"EUC_JP", "表", "adf0a2e2f5a1"},
	} {
		t.Run(sample.encoding, func(t *testing.T) {
			t.Parallel()
			f := startCluster(t)
			f.tenant = domain.TenantKey(sample.name)
			expand := strings.NewReplacer("{name}", sample.name, "{value}", fmt.Sprintf(`convert_from('\x%s', '%s')`, sample.valueHex, sample.encoding)).Replace
			execSQL := func(cellNumber int, sql string) {
				pgtest.Exec(t, f.GetAppDSN(cellNumber)+"&client_encoding=UTF8", expand(sql))
			}
			for _, cellNumber := range []int{source, target} {
				serverDSN := domain.DSN(strings.Replace(string(f.GetAdminDSN(cellNumber)), "/app?", "/postgres?", 1))
				pgtest.Exec(t, serverDSN, "DROP DATABASE app")
				pgtest.Exec(t, serverDSN, "CREATE DATABASE app OWNER app TEMPLATE template0 LOCALE 'C' ENCODING "+sample.encoding)
				execSQL(cellNumber, encodedSchema)
			}
			// The keys give the table several chunks, whose bounds have such bytes. So has a neighbour's tenant key.
			execSQL(source, `INSERT INTO organizations VALUES ('{name}'), ({value});
				INSERT INTO "{name}" SELECT {value} || g, '{name}', {value}, ARRAY[{value}], to_json({value}) FROM generate_series(1, 3000) g;
				INSERT INTO children SELECT g, {value} || g, ({value}, g)::pair FROM generate_series(1, 10) g; ANALYZE`)
			f.RegisterCells(expand(encodedTenancyFile))
			f.MustRun("move", "plan", sample.name, "--to", "cell-2")
			f.startReadyMove()
			execSQL(source, `INSERT INTO "{name}" VALUES ({value}, '{name}', {value} || {value}); INSERT INTO lines VALUES ('{name}', {value});
				INSERT INTO children VALUES (11, {value}, ({value}, 0)); DELETE FROM "{name}" WHERE "{name}_key" = {value} || 1; DELETE FROM children WHERE id = 1`)
			// These keys pass through the spool.
			f.runMoveCommand("pause")
			execSQL(source, `UPDATE "{name}" SET body = 'spooled' || body WHERE "{name}_key" = {value} || 2;
				UPDATE "{name}" SET organization_id = {value} WHERE "{name}_key" = {value} || 3`)
			f.waitForCondition(source, "SELECT count(*) > 0 FROM cellshift.spooled_change")
			f.runMoveCommand("resume")
			f.finishMove()

			const bytesSQL = `SELECT array_agg(encode(convert_to(line, 'SQL_ASCII'), 'hex') ORDER BY line) FROM (
				SELECT t::text FROM "{name}" t WHERE organization_id = '{name}' UNION ALL SELECT t::text FROM lines t
				UNION ALL SELECT t::text FROM children t JOIN "{name}" ON "{name}_key" = parent AND organization_id = '{name}') lines(line)`
			listBytes := func(cellNumber int) []string {
				return pgtest.QueryValue[[]string](t, f.GetAdminDSN(cellNumber)+"&client_encoding=UTF8", expand(bytesSQL))
			}
			require.Len(t, listBytes(source), 2999+1+9)
			require.Equal(t, listBytes(source), listBytes(target))
			f.requireRows(target, "SELECT count(*) FROM children", "(9)")
		})
	}
}
