package pg_test

import (
	"encoding/hex"
	"strings"
	"testing"
	"unicode/utf8"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"

	"github.com/cellshift/cellshift/internal/domain"
	"github.com/cellshift/cellshift/internal/local/pgtest"
	"github.com/cellshift/cellshift/internal/pg"
)

func connectAdmin(t *testing.T, dsn domain.DSN) *pgx.Conn {
	conn, err := pg.Connect(t.Context(), dsn)
	require.NoError(t, err)
	t.Cleanup(func() { pg.Close(conn) })
	return conn
}

func TestTextNamesTheSameBytesInALaterStatement(t *testing.T) {
	t.Parallel()
	database := pgtest.NewServer(t, pgtest.Options{}).NewDatabase(t)
	const (
		singleBytesSQL = "SELECT to_hex(g) FROM generate_series(128, 255) g"
		doubleBytesSQL = "SELECT to_hex(a) || to_hex(b) FROM generate_series(161, 254) a, generate_series(161, 254) b"
	)
	for encoding, sample := range map[string]struct{ codesSQL, name string }{
		// The last code is the UTF-8 of a character that stands for a byte.
		"SQL_ASCII": {singleBytesSQL + " UNION ALL VALUES ('c3a9'), ('f48fbba9')", "é表"},
		"WIN1252":   {singleBytesSQL, "€é"},
		"KOI8R":     {singleBytesSQL, "я"},
		"EUC_JP":    {doubleBytesSQL + " UNION ALL VALUES ('8eb1'), ('8fb0a1'), ('8ffefe')", "表ｱ"},
		"EUC_KR":    {doubleBytesSQL, "한"},
		"EUC_TW":    {doubleBytesSQL + " UNION ALL VALUES ('8ea1c4a1'), ('8ea2a1a1')", "表"},
	} {
		t.Run(encoding, func(t *testing.T) {
			name := strings.ToLower(encoding)
			pgtest.Exec(t, database.AdminDSN, "CREATE DATABASE "+name+" TEMPLATE template0 LOCALE 'C' ENCODING "+encoding)
			dsn := domain.DSN(strings.Replace(string(database.AdminDSN), "/"+database.Name, "/"+name, 1))
			conn := connectAdmin(t, dsn)
			var expectedHex string
			var values []string
			require.NoError(t, conn.QueryRow(t.Context(), "SELECT string_agg(code, ''), array_agg(convert_from(decode(code, 'hex'), getdatabaseencoding())) FROM ("+sample.codesSQL+") codes(code)").Scan(&expectedHex, &values))
			text := strings.Join(values, "")
			require.True(t, utf8.ValidString(text))

			var fromLiteral, fromParameter []byte
			require.NoError(t, conn.QueryRow(t.Context(), "SELECT textsend("+pg.QuoteLiteral(text)+"), textsend(array_to_string($1::text[], ''))", values).Scan(&fromLiteral, &fromParameter))
			require.Equal(t, expectedHex, hex.EncodeToString(fromLiteral))
			require.Equal(t, expectedHex, hex.EncodeToString(fromParameter))

			pgtest.Exec(t, dsn+"&client_encoding=UTF8", "CREATE TABLE "+pg.QuoteIdentifier(sample.name)+" (id int)")
			_, err := conn.Exec(t.Context(), "CREATE TABLE "+pg.QuoteIdentifier("public", sample.name)+" ()")
			require.ErrorContains(t, err, `relation "`+sample.name+`" already exists`)
		})
	}
}

func TestSessionsIgnoreTheDatabasesTimeoutsAndSearchPath(t *testing.T) {
	t.Parallel()
	database := pgtest.NewServer(t, pgtest.Options{}).NewDatabase(t)
	timeoutNames := pgtest.QueryValue[[]string](t, database.AdminDSN, `SELECT array_agg(name) FROM pg_settings
		WHERE context = 'user' AND category LIKE 'Client Connection Defaults%' AND name LIKE '%timeout'`)
	require.Contains(t, timeoutNames, "statement_timeout")
	for _, name := range timeoutNames {
		pgtest.Exec(t, database.AdminDSN, "ALTER DATABASE "+database.Name+" SET "+name+" = '1h'")
	}
	var values, schemas []string
	require.NoError(t, connectAdmin(t, database.AdminDSN).QueryRow(t.Context(),
		"SELECT array_agg(DISTINCT current_setting(name)), current_schemas(true)::text[] FROM unnest($1::text[]) name", timeoutNames).Scan(&values, &schemas))
	require.Equal(t, []string{"0"}, values)
	require.Equal(t, []string{"pg_catalog"}, schemas)
}
