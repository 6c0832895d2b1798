package router_test

import (
	"testing"

	"github.com/jackc/pgx/v5/pgproto3"
	"github.com/stretchr/testify/require"

	"github.com/cellshift/cellshift/internal/local/pgtest"
)

func TestStatementsOfParseAndPrepareShareTheirNames(t *testing.T) {
	parse := func(name string) messages {
		return messages{&pgproto3.Parse{Name: name, Query: "SELECT 1"}, syncMessage}
	}
	target := func(message pgproto3.FrontendMessage) messages { return messages{message, syncMessage} }
	cases := map[string][]messages{
		"DEALLOCATE between savepoints": {newQuery("BEGIN"), parse("a"), newQuery("SAVEPOINT s; DEALLOCATE a; RELEASE s"), newExecution("a"), newQuery("ROLLBACK"), parse("a")},
		"DEALLOCATE between queries":    {parse("a"), parse("b"), newQuery(counterSQL + "; DEALLOCATE a; " + counterSQL), newExecution("a"), newExecution("b")},
		"error before DEALLOCATE":       {parse("a"), newQuery("SELECT 1 / 0; DEALLOCATE a"), newExecution("a"), newQuery("SELECT 1; DEALLOCATE a"), newExecution("a")},
		"error after DEALLOCATE":        {parse("a"), newQuery("DEALLOCATE a; SELECT 1 / 0"), newExecution("a"), parse("a"), newQuery("DEALLOCATE a; DEALLOCATE a"), parse("a")},
		"DEALLOCATE after a failure":    {parse("a"), newQuery("BEGIN; SAVEPOINT s; SELECT 1 / 0"), newQuery("ROLLBACK TO s; DEALLOCATE a"), parse("a")},
		"Bind after PREPARE": {
			newQuery("PREPARE a AS " + incrementSQL + " RETURNING n"), target(&pgproto3.Describe{ObjectType: 'S', Name: "a"}), newExecution("a"), newExecution("b"),
			newQuery(counterSQL), target(&pgproto3.Close{ObjectType: 'S', Name: "a"}), newExecution("a"), newQuery("PREPARE a AS SELECT 2"),
		},
		"Bind in the transaction of PREPARE": {newQuery("BEGIN"), newQuery("PREPARE a AS " + counterSQL), newExecution("a")},
	}
	for name, requests := range cases {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			reference := pgtest.NewDatabase(t)
			pgtest.Exec(t, reference.AppDSN, schemaSQL+"; INSERT INTO item VALUES ('1', 1)")
			expected := recordResponses(t, pgtest.Connect(t, reference.AppDSN), requests)
			require.Equal(t, expected, recordResponses(t, f.connectClient("app@1"), requests))
		})
	}
}

func TestPlaceholderOfDeallocateReachesNoOtherClient(t *testing.T) {
	f := newFixture(t, withPoolSize(1, 1))
	conn := f.connectClient("app@1")
	_, err := conn.PgConn().Prepare(f.ctx, "a", "SELECT 1", nil)
	require.NoError(t, err)
	require.Error(t, f.trySQL(conn, "SELECT 1 / 0; DEALLOCATE a"))
	f.executeSQL(f.connectClient("app@1"), "PREPARE a AS SELECT 2")
}
