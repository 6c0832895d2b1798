package cellrole

import (
	"regexp"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cellshift/cellshift/internal/local/pgtest"
	"github.com/cellshift/cellshift/internal/pg"
)

func TestLoginIsCheckedWithTheRolesMemberships(t *testing.T) {
	t.Parallel()
	database := pgtest.NewServer(t, pgtest.Options{}).NewDatabase(t)
	pgtest.Exec(t, database.AdminDSN, "CREATE ROLE engineers; CREATE TABLE item (); ALTER TABLE item OWNER TO engineers")
	prependLine := func(line string) {
		fileID := pgtest.QueryValue[uint32](t, database.AdminDSN, "SELECT lo_from_bytea(0, convert_to($1, 'UTF8') || pg_read_binary_file(current_setting('hba_file')))", line+"\n")
		pgtest.QueryValue[int](t, database.AdminDSN, "SELECT lo_export($1, current_setting('hba_file'))", fileID)
		reloadTime := pgtest.QueryValue[time.Time](t, database.AdminDSN, "SELECT now() WHERE pg_reload_conf()")
		for !pgtest.QueryValue[bool](t, database.AdminDSN, "SELECT pg_conf_load_time() >= $1", reloadTime) {
			require.NoError(t, pg.Sleep(t.Context(), 10*time.Millisecond))
		}
	}
	prependLine("host all +engineers all reject")
	admin, err := pg.Connect(t.Context(), database.AdminDSN)
	require.NoError(t, err)
	defer pg.Close(admin)
	_, err = Install(t.Context(), admin, database.AdminDSN, "")
	require.ErrorIs(t, err, ErrLoginRefused)
	require.Zero(t, pgtest.QueryValue[int](t, database.AdminDSN, `SELECT (SELECT count(*) FROM pg_roles WHERE rolname LIKE 'cellshift%')
		+ (SELECT count(*) FROM pg_namespace WHERE nspname LIKE 'cellshift%') + (SELECT count(*) FROM pg_event_trigger)`))

	prependLine(regexp.MustCompile("add the line `(.*?)`").FindStringSubmatch(err.Error())[1])
	require.True(t, pgtest.QueryValue[bool](t, installRole(t, database), "SELECT pg_has_role('engineers', 'USAGE')"))
}
