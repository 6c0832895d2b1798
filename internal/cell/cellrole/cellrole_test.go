package cellrole

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cellshift/cellshift/internal/domain"
	"github.com/cellshift/cellshift/internal/local/pgtest"
	"github.com/cellshift/cellshift/internal/pg"
)

func installRole(t *testing.T, database pgtest.Database) domain.DSN {
	t.Helper()
	admin, err := pg.Connect(t.Context(), database.AdminDSN)
	require.NoError(t, err)
	defer pg.Close(admin)
	roleDSN, err := Install(t.Context(), admin, database.AdminDSN, "")
	require.NoError(t, err)
	return roleDSN
}

func TestEventTriggerConfinesTheRolesFunctions(t *testing.T) {
	t.Parallel()
	for _, preparedCount := range []string{"0", "1"} {
		t.Run("max_prepared_transactions="+preparedCount, func(t *testing.T) {
			t.Parallel()
			database := pgtest.NewServer(t, pgtest.Options{Settings: map[string]string{"max_prepared_transactions": preparedCount}}).NewDatabase(t)
			roleDSN := installRole(t, database)
			pgtest.Exec(t, roleDSN, `CREATE SCHEMA cellshift; CREATE TABLE cellshift.call (role_name name);
				CREATE FUNCTION cellshift.reconcile_tables(oid[]) RETURNS void LANGUAGE plpgsql AS $$ BEGIN
					BEGIN RESET ROLE; EXCEPTION WHEN insufficient_privilege THEN END;
					IF current_setting('max_prepared_transactions') = '0' THEN -- Even a refused attempt prevents PREPARE TRANSACTION.
						BEGIN CREATE TEMPORARY TABLE leftover (); EXCEPTION WHEN insufficient_privilege THEN END;
					END IF;
					SET work_mem = '77MB';
					INSERT INTO cellshift.call VALUES (current_user);
				END $$`)

			admin := pgtest.Connect(t, database.AdminDSN)
			_, err := admin.Exec(t.Context(), "BEGIN; CREATE TABLE first (); CREATE TABLE second (); DROP TABLE first")
			require.NoError(t, err)
			_, err = admin.Exec(t.Context(), map[string]string{"0": "COMMIT", "1": "PREPARE TRANSACTION 'migration'"}[preparedCount])
			require.NoError(t, err)
			if preparedCount != "0" {
				pgtest.Exec(t, database.AdminDSN, "COMMIT PREPARED 'migration'")
			}
			var isUnchanged bool
			require.NoError(t, admin.QueryRow(t.Context(), `SELECT current_setting('work_mem') <> '77MB'
				AND NOT EXISTS (SELECT FROM pg_class WHERE relpersistence <> 'p')`).Scan(&isUnchanged))
			require.True(t, isUnchanged)
			role := getRoleName(database.Name)
			require.Equal(t, []string{role, role, role}, pgtest.QueryValue[[]string](t, roleDSN, "SELECT array_agg(role_name) FROM cellshift.call"))
		})
	}
}

func TestRoleLeavesAnOwnerThatBecomesPrivileged(t *testing.T) {
	t.Parallel()
	database := pgtest.NewServer(t, pgtest.Options{}).NewDatabase(t)
	pgtest.Exec(t, database.AppDSN, "CREATE TABLE item (id serial)")
	conn := pgtest.Connect(t, installRole(t, database))
	for _, change := range []struct {
		sql      string
		isMember bool
	}{{"SELECT", true}, {"GRANT pg_write_server_files TO app", false}, {"REVOKE pg_write_server_files FROM app", true}, {"ALTER ROLE app CREATEROLE", false}} {
		pgtest.Exec(t, database.AdminDSN, change.sql)
		require.NoError(t, ReconcileAccess(t.Context(), conn))
		var isMember bool
		require.NoError(t, conn.QueryRow(t.Context(), "INSERT INTO item DEFAULT VALUES RETURNING pg_has_role('app', 'MEMBER')").Scan(&isMember))
		require.Equal(t, change.isMember, isMember, change.sql)
	}

	for _, call := range []string{"execute_as_owner('item', 'DISABLE TRIGGER', 'cellshift_fence')", "execute_as_owner('item', 'DROP TRIGGER', 'audit')",
		"execute_as_owner('pg_authid', 'ENABLE TRIGGER', 'cellshift_fence')", "execute_as('postgres', 'SELECT')", "grant_access(NULL)"} {
		_, err := conn.Exec(t.Context(), "SELECT cellshift_admin."+call)
		require.ErrorContains(t, err, "SQLSTATE 42501", call)
	}
	_, err := pgtest.Connect(t, database.AppDSN).Exec(t.Context(), "SELECT cellshift_admin.reconcile()")
	require.ErrorContains(t, err, "permission denied")

	// This is the result of a restore on a server without the role.
	pgtest.Exec(t, database.AdminDSN, "GRANT EXECUTE ON FUNCTION cellshift_admin.execute_as_owner TO PUBLIC; ALTER ROLE "+getRoleName(database.Name)+" RENAME TO absent")
	_, err = pgtest.Connect(t, database.AppDSN).Exec(t.Context(), "SELECT cellshift_admin.execute_as_owner('item', 'DROP TRIGGER', 'cellshift_fence')")
	require.ErrorContains(t, err, "SQLSTATE 42501")
}

func TestRoleNamesAreDistinctIdentifiers(t *testing.T) {
	t.Parallel()
	names := map[string]bool{}
	for _, database := range []string{"app", "App", "a p", "a_p", "é'", fmt.Sprintf("%063d", 1), fmt.Sprintf("%063d", 2)} {
		name := getRoleName(database)
		require.Regexp(t, `^[a-z0-9_]{1,63}$`, name)
		require.False(t, names[name], database)
		names[name] = true
	}
}
