package global

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cellshift/cellshift/internal/fence"
	"github.com/cellshift/cellshift/internal/local/pgtest"
	"github.com/cellshift/cellshift/internal/pg"
)

func TestTriggerWriteThatTheOwnerLacksIsAConflict(t *testing.T) {
	t.Parallel()
	const rowTrigger = "TRIGGER z BEFORE DELETE ON users FOR EACH ROW"
	for name, test := range map[string]struct{ trigger, statements, expected string }{
		"counter":          {rowTrigger, "UPDATE orgs SET credit = credit - 1 WHERE id IN (SELECT org FROM members WHERE user_id = OLD.id);", ""},
		"audit":            {rowTrigger, "INSERT INTO events SELECT org, clock_timestamp() FROM members WHERE user_id = OLD.id;", ""},
		"neighbour's row":  {rowTrigger, "UPDATE orgs SET credit = credit + 5 FROM members WHERE orgs.id = org - 1;", "t (1,0) (1,5)"},
		"owner's value":    {rowTrigger, "UPDATE orgs SET credit = 100;", ""},
		"aggregate":        {rowTrigger, "UPDATE orgs SET credit = credit + (SELECT count(*) FROM members);", "t (1,0) (1,2)"},
		"second insertion": {rowTrigger, "INSERT INTO events SELECT 1 FROM members;", "t (1,)"},
		"computed target":  {rowTrigger, "PERFORM add_credit() FROM members WHERE org = 2;", "t (1,0) (1,1)"},
		"transition table": {"TRIGGER z AFTER DELETE ON members REFERENCING OLD TABLE AS deleted", "INSERT INTO events SELECT 1 FROM deleted WHERE org = 2;", "t (1,)"},
	} {
		for _, isHome := range []bool{true, false} {
			t.Run(fmt.Sprint(name, ", home ", isHome), func(t *testing.T) {
				t.Parallel()
				require.Equal(t, test.expected, listConflictsOfDeletion(t, formatTriggerSQL(test.trigger, test.statements), isHome))
			})
		}
	}
}

func TestOtherValueIsAConflictIfTheTriggerIsDeterministic(t *testing.T) {
	t.Parallel()
	const schemaSQL = "CREATE TABLE notes (org int PRIMARY KEY, body text); INSERT INTO notes VALUES (1, 'a'); INSERT INTO users VALUES (2);"
	for value, expected := range map[string]string{
		"(SELECT max(org) FROM members)": "t (1,a) (1,2)",
		"body || OLD.id":                 "",
		"gen_random_uuid()":              "",
		"CURRENT_TIMESTAMP":              "",
		"current_user":                   "",
	} {
		t.Run(value, func(t *testing.T) {
			t.Parallel()
			triggerSQL := formatTriggerSQL("TRIGGER z BEFORE DELETE ON users FOR EACH ROW", "UPDATE notes SET body = "+value+";")
			require.Equal(t, expected, listConflictsOfDeletion(t, schemaSQL+triggerSQL, true))
		})
	}
}

// listConflictsOfDeletion deletes every user, and returns the writes that remain on the former owner of tenant 1 after a comparison. isHome applies to that cell.
func listConflictsOfDeletion(t *testing.T, schemaSQL string, isHome bool) string {
	t.Helper()
	const recordedSQL = "SELECT coalesce(string_agg(concat_ws(' ', is_conflict, old_row, new_row), ';'), '') FROM cellshift.global_trigger_write"
	f := newFixture(t, creditSchemaSQL+ownMemberSQL+"CREATE TABLE events (org int NOT NULL, detail text);"+schemaSQL, creditRules)
	former, owner := f.replica, f.home
	if isHome {
		former, owner = owner, former
	}
	former.execSQL("INSERT INTO members VALUES (2, 2, 1)")
	owner.execSQL("UPDATE orgs SET credit = 100")
	f.install()
	f.startReplication()
	f.waitUntilCurrent()
	f.sealTenant(former)
	ownerConn := f.openMember(owner).Conn
	require.NoError(t, fence.Register(t.Context(), ownerConn, []fence.Status{{Tenant: "1", State: fence.StateActive, Epoch: 2, Owner: owner.name}}))

	f.home.execSQL("DELETE FROM users")
	f.requireReplicated()
	require.NoError(t, CompareTriggerWrites(t.Context(), []pg.Querier{f.openMember(former).Conn, ownerConn}, testTimeout))
	require.Empty(t, pgtest.QueryValue[string](t, owner.AdminDSN, recordedSQL))
	return pgtest.QueryValue[string](t, former.AdminDSN, recordedSQL)
}

func TestWritesOfUnreplicatedDeletionsStayUnresolved(t *testing.T) {
	t.Parallel()
	effects := []writeEffect{{tenant: "1", operation: "INSERT"}}
	counts := newEffectCounts()
	require.Equal(t, []writeID{"a"}, counts.addOwnerWrites([]triggerWrite{{"a", true, true, effects, nil, nil}, {"b", true, false, effects, nil, nil}}))
	matchedIDs, conflictIDs := counts.matchWrites([]triggerWrite{{"c", false, true, effects, nil, nil}, {"d", false, true, effects, nil, nil}, {"e", false, true, effects, nil, nil}, {"f", false, false, effects, nil, nil}})
	require.Equal(t, []writeID{"c"}, matchedIDs)
	require.Equal(t, []writeID{"e"}, conflictIDs)
}
