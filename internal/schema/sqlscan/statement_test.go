package sqlscan

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

var classifications = map[string]Statement{
	"":                                    {Kind: KindSession},
	"/* a /* b */ */ select 1 -- ; drop":  {Kind: KindSelect},
	"SELECT temp FROM t FOR UPDATE":       {Kind: KindSelect, Flags: FlagMayReadRelation | FlagConditional | FlagNeedsPrimary},
	"SELECT 'pg_advisory_lock', $$;$$":    {Kind: KindSelect},
	"SELECT pg_advisory_lock(1)":          {Kind: KindSelect, Flags: FlagMayReadRelation | FlagMayPin | FlagTakesAdvisoryLock | FlagTakesSessionLock},
	"SELECT set_config('A.b', '1', true)": {Kind: KindSelect, Flags: FlagMayReadRelation | FlagLocal},
	"SELECT set_config('A.b', f(1, true), false)": {
		Kind: KindSelect, Flags: FlagMayReadRelation | FlagChangesSettings, CustomSettings: []string{"a.b"},
	},
	"begin work isolation level repeatable read, read only not deferrable": {Kind: KindBegin, Flags: FlagPlain | FlagReadOnly},
	"START TRANSACTION":                            {Kind: KindBegin, Flags: FlagPlain | FlagStart},
	"BEGIN ISOLATION LEVEL":                        {Kind: KindBegin},
	"COMMIT AND CHAIN":                             {Kind: KindCommit},
	"COMMIT PREPARED 'x'":                          {Kind: KindStandalone, Flags: FlagEndsPrepared},
	"PREPARE TRANSACTION 'x'":                      {Kind: KindCommit, Flags: FlagPreparesTransaction},
	"PREPARE transaction AS SELECT 1":              {Kind: KindOther, Flags: FlagMayPin},
	"ROLLBACK WORK TO s":                           {Kind: KindSetup},
	"SET LOCAL work_mem = 1":                       {Kind: KindSetup, Flags: FlagLocal},
	`SET "Shop".user_id TO 1`:                      {Kind: KindSetup, Flags: FlagChangesSettings, CustomSettings: []string{"shop.user_id"}},
	"SET SESSION AUTHORIZATION a":                  {Kind: KindSetup, Flags: FlagChangesSettings},
	"SET cellshift.tenant = 'a''b'":                {Kind: KindSetTenant, Argument: "a'b"},
	`SET "cellshift.tenant" TO E'a\\\'b'`:          {Kind: KindSetTenant, Argument: `a\'b`},
	"SET LOCAL Cellshift . Tenant = Acme":          {Kind: KindSetTenant, Flags: FlagLocal, Argument: "acme"},
	"SET cellshift.tenant = -007":                  {Kind: KindSetTenant, Argument: "-7"},
	"SET cellshift.tenant = '007'":                 {Kind: KindSetTenant, Argument: "007"},
	"SET cellshift.tenant TO DEFAULT":              {Kind: KindSetTenant, Flags: FlagDefault},
	`SET cellshift.tenant = E'\x41'`:               {Kind: KindSetTenant, Flags: FlagInvalidTenant},
	"SET cellshift.tenant = 'a":                    {Kind: KindSetTenant, Flags: FlagInvalidTenant},
	"DEALLOCATE PREPARE A1":                        {Kind: KindDeallocate, Flags: FlagMayUnpin, Argument: "a1"},
	"COPY t FROM STDIN":                            {Kind: KindCopyIn, Flags: FlagMayReadRelation | FlagConditional},
	"COPY t TO STDOUT":                             {Kind: KindOther},
	"DROP INDEX CONCURRENTLY i":                    {Kind: KindStandalone, Flags: FlagMayUnpin},
	"CREATE LOCAL TEMP VIEW v AS SELECT":           {Kind: KindOther, Flags: FlagMayPin | FlagMayUnpin},
	"DO $$ BEGIN PERFORM 1; END $$":                {Kind: KindOther, Flags: FlagConditional},
	"DO 'BEGIN PERFORM commits; END -- call'":      {Kind: KindOther, Flags: FlagConditional},
	"DO 'BEGIN DO $$BEGIN COMMIT; END$$; END'":     {Kind: KindStandalone, Flags: FlagConditional | FlagTakesSessionLock},
	"DO 'spi_commit()' LANGUAGE plperl":            {Kind: KindStandalone, Flags: FlagConditional | FlagTakesSessionLock},
	`DO E'BEGIN\nCOMMIT; END'`:                     {Kind: KindStandalone, Flags: FlagConditional | FlagTakesSessionLock},
	"DO LANGUAGE plpgsql 'BEGIN COMMIT; END'":      {Kind: KindStandalone, Flags: FlagConditional},
	`SELECT "pg_advisory_lock"(1)`:                 {Kind: KindSelect, Flags: FlagMayReadRelation | FlagMayPin | FlagTakesAdvisoryLock | FlagTakesSessionLock},
	"SELECT set_config('a.' || 'b', '1', false)":   {Kind: KindSelect, Flags: FlagMayReadRelation | FlagChangesSettings | FlagHidesSettingName | FlagComputesSettingName},
	"SELECT current_setting('a.b'::text, true)":    {Kind: KindSelect, Flags: FlagMayReadRelation, ReadSettings: []string{"a.b"}},
	"UPDATE pg_settings SET setting = 1":           {Kind: KindOther, Flags: FlagChangesSettings},
	"SET LOCAL TIME ZONE LOCAL":                    {Kind: KindSetup, Flags: FlagLocal, Argument: "timezone"},
	"RESET SESSION AUTHORIZATION":                  {Kind: KindSetup, Flags: FlagChangesSettings, Argument: "session_authorization"},
	"/* a='b',cellshift.tenant='c''d' */ SELECT 1": {Kind: KindSelect, CommentTenant: "c'd"},
	"-- cellshift.tenant=42\nBEGIN":                {Kind: KindBegin, Flags: FlagPlain, CommentTenant: "42"},
	"SELECT 1 /* cellshift.tenant=42 */":           {Kind: KindSelect},
	"SELECT set_config('cellshift.tenant', $1::text, true)": {Kind: KindSelect, Flags: FlagMayReadRelation, SetConfigCalls: []SetConfigCall{
		{Name: Operand{Text: TenantSetting}, Value: Operand{Parameter: 1, Casts: []string{"text"}}, IsLocal: Operand{Text: "true"}},
	}},
}

func TestClassification(t *testing.T) {
	t.Parallel()
	for sql, expected := range classifications {
		expected.End = len(sql)
		require.Equal(t, []Statement{expected}, AppendStatements(nil, sql, false), sql)
	}
}

func TestEffectsOfCode(t *testing.T) {
	t.Parallel()
	for code, expected := range map[string]Flags{
		"BEGIN UPDATE t SET a = 1; SELECT b INTO c FROM t; SET LOCAL work_mem = 1; END": 0,
		"SELECT set_config('a.b', $1, true)":                                            0,
		"BEGIN EXECUTE format('INSERT INTO %I VALUES (1)', name); END":                  0,
		"BEGIN IF a THEN SET ROLE b; END IF; END":                                       FlagChangesSettings,
		"SELECT set_config(name, value, false)":                                         FlagChangesSettings,
		"BEGIN EXECUTE 'SELECT pg_advisory_lock(' || id || ')'; END":                    FlagChangesSettings | FlagMayPin,
		"BEGIN EXECUTE 'SELECT pg_advisory_lock($1)' USING a || b; END":                 FlagMayPin,
		"BEGIN EXECUTE 'DELETE FROM ' || quote_ident(name) || ' WHERE a'; END":          0,
		"BEGIN EXECUTE format('SELECT %1$s', expression); END":                          FlagChangesSettings | FlagMayPin,
		"BEGIN RAISE EXCEPTION 'SET a.b = 1 first'; END":                                0,
		"SET local.a = 1":                         FlagChangesSettings,
		"BEGIN NULL; CREATE TEMP TABLE t (); END": FlagMayPin,
		"LISTEN a":                   FlagMayPin,
		"BEGIN EXECUTE command; END": FlagChangesSettings | FlagMayPin,
	} {
		require.Equal(t, expected, ScanCode(code).Flags&(FlagChangesSettings|FlagMayPin), code)
	}
}

func TestSplitting(t *testing.T) {
	t.Parallel()
	split := func(sql string, hasBackslashEscapes bool) (texts []string) {
		for _, statement := range AppendStatements(nil, sql, hasBackslashEscapes) {
			texts = append(texts, sql[statement.Start:statement.End])
		}
		return texts
	}
	require.Equal(t, []string{"a$b$", ` "x;" $1`, "RULE (c; d)"}, split(`;a$b$; "x;" $1;;RULE (c; d); -- end`, false))
	const routine = "CREATE FUNCTION f() RETURNS int BEGIN ATOMIC SELECT CASE WHEN true THEN 1 END; SELECT 2; END"
	require.Equal(t, []string{routine, " END"}, split(routine+"; END", false))
	require.Equal(t, []string{`SET a = '\'`, ` b'`}, split(`SET a = '\'; b'`, false))
	require.Equal(t, []string{`SET a = '\'; b'`}, split(`SET a = '\'; b'`, true))
}

func FuzzAppendStatements(f *testing.F) {
	for sql := range classifications {
		f.Add(sql, false)
	}
	f.Fuzz(func(t *testing.T, sql string, hasBackslashEscapes bool) {
		statements := AppendStatements(nil, sql, hasBackslashEscapes)
		ScanCode(sql)
		require.NotEmpty(t, statements)
		offset := 0
		for _, statement := range statements {
			require.True(t, offset <= statement.Start && statement.Start <= statement.End && statement.End <= len(sql), statement)
			offset = statement.End + 1
		}
	})
}

func TestFindNullableSettings(t *testing.T) {
	require.Equal(t, NullableSettings{Names: []string{"a.bare", "a.fallback", "a.value"}, RequiredNames: []string{"a.required", "a.strict"}}, FindNullableSettings(`SELECT current_setting('a.required'), current_setting('a.strict', false),
		pg_catalog.current_setting('A.bare', true), current_setting('cellshift.tenant', true), NULLIF(current_setting('a.wrapped'::text, true), ''::text);
		SELECT coalesce(current_setting('a.fallback', true), path), coalesce(current_setting('a.empty', true), ''), ROW(current_setting('a.value', true), '')`, false, nil))
	for sql, expected := range map[string]NullableSettings{
		"SELECT current_setting($1, true)":                         {Names: []string{"a.parameter"}},
		"EXECUTE 'SELECT current_setting(''a.dynamic'', true)'":    {Names: []string{"a.dynamic"}},
		"SELECT nullif(current_setting(name, true), '')":           {},
		"SELECT current_setting(name)":                             {HasUnknownName: true},
		"SELECT current_setting('a.' || $1, true)":                 {HasUnknownName: true},
		"SELECT current_setting($2, true)":                         {HasUnknownName: true},
		"SELECT current_setting('a.größe', true)":                  {HasUnknownName: true},
		"EXECUTE format('SELECT current_setting(%L, true)', name)": {HasUnknownName: true},
	} {
		require.Equal(t, expected, FindNullableSettings(sql, false, [][]byte{[]byte("A.parameter")}), sql)
	}
}

func TestReadOperand(t *testing.T) {
	for sql, expected := range map[string]Operand{
		"('1')":                       {Text: "1"},
		"(('1'::int4))::text":         {Text: "1", Casts: []string{"int4", "text"}},
		"CAST(($2) AS varchar)::text": {Parameter: 2, Casts: []string{"varchar", "text"}},
	} {
		require.Equal(t, expected, readOperand(&lexer{sql: sql + ", true)", depth: 1}), sql)
	}
	for _, sql := range []string{"()", "('1', '2')", "(SELECT 1)", "('1') || '2'", "CAST('12' AS varchar(1))", "CAST(1 + 1 AS text)", strings.Repeat("(", 99) + "1" + strings.Repeat(")", 99)} {
		tokens := lexer{sql: sql + ", true)", depth: 1}
		require.True(t, readOperand(&tokens).IsComputed, sql)
		require.Equal(t, Operand{Text: "true"}, readOperand(&tokens), sql)
	}
}

func TestContinuedConstantKeepsItsEscapes(t *testing.T) {
	require.Equal(t, 1, CountStatements("SELECT E'a'\n'b' -- c\n'd\\'; e'", false))
	require.Equal(t, 2, CountStatements("SELECT E'a',\n'b\\'; SELECT 1", false))
}
