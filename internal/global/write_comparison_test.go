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
	const (
		rowTrigger   = "TRIGGER z BEFORE DELETE ON users FOR EACH ROW"
		recordedSQL  = "SELECT coalesce(string_agg(concat_ws(' ', is_conflict, old_row, new_row), ';'), '') FROM cellshift.global_trigger_write"
		neighbourSQL = "INSERT INTO members VALUES (2, 2, 1)"
	)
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
				f := newFixture(t, creditSchemaSQL+ownMemberSQL+"CREATE TABLE events (org int NOT NULL, detail text);"+formatTriggerSQL(test.trigger, test.statements), creditRules)
				former, owner := f.replica, f.home
				if isHome {
					former, owner = owner, former
				}
				former.execSQL(neighbourSQL)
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
				require.Equal(t, test.expected, pgtest.QueryValue[string](t, former.AdminDSN, recordedSQL))
				require.Empty(t, pgtest.QueryValue[string](t, owner.AdminDSN, recordedSQL))
			})
		}
	}
}

func TestWritesOfUnreplicatedDeletionsStayUnresolved(t *testing.T) {
	t.Parallel()
	effects := []writeEffect{{tenant: "1", operation: "INSERT"}}
	counts := newEffectCounts()
	require.Equal(t, []writeID{"a"}, counts.addOwnerWrites([]triggerWrite{{"a", true, true, effects, nil}, {"b", true, false, effects, nil}}))
	matchedIDs, conflictIDs := counts.matchWrites([]triggerWrite{{"c", false, true, effects, nil}, {"d", false, true, effects, nil}, {"e", false, true, effects, nil}, {"f", false, false, effects, nil}})
	require.Equal(t, []writeID{"c"}, matchedIDs)
	require.Equal(t, []writeID{"e"}, conflictIDs)
}
