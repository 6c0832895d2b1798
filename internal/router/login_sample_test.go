package router_test

import (
	"testing"

	"github.com/jackc/pgerrcode"
	"github.com/stretchr/testify/require"
)

func TestLoginTriggerSeesStartupValues(t *testing.T) {
	const settingsSQL = "SELECT concat_ws('|', current_setting('shop.region'), current_setting('shop.mode'), current_setting('role'))"
	f := newLoginTriggerFixture(t, "SET shop.region = ''; SET ROLE NONE; IF current_setting('shop.mode', true) IS NULL THEN SET shop.mode = 'default'; END IF")
	require.Equal(t, "|default|none", f.queryText(f.connectClient("app@1"), settingsSQL))
	require.Equal(t, "|own|none", f.queryText(f.connectClient("app@1", "shop.region", "west", "shop.mode", "own", "role", "app"), settingsSQL))
	_, err := f.tryConnect("app@1", "plpgsql.extra_errors", "invalid", "work_mem", "invalid")
	f.requireCode(pgerrcode.InvalidParameterValue, err)
	require.Equal(t, "|other|none", f.queryText(f.connectClient("app@1", "shop.mode", "other"), settingsSQL))
}

func TestPinnedLoginGetsLockOfLoginTrigger(t *testing.T) {
	const lockCountSQL = "SELECT count(*) FROM pg_locks WHERE locktype = 'advisory' AND objid = 42 AND pid = pg_backend_pid()"
	// The trigger creates no state on the first cell, so a client that logs in there is not pinned, and leaves a used backend on the second.
	f := newLoginTriggerFixture(t, "PERFORM pg_advisory_lock_shared(42)", withPoolSize(1, 1))
	f.executeSQL(f.admins[0], "DROP EVENT TRIGGER initialize_session")
	earlier := f.connectClient("app@1")
	f.moveTenant()
	f.requireCell(1, earlier)
	require.Equal(t, "1", f.queryText(f.connectClient("app@1"), lockCountSQL))
}
