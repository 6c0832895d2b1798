package router_test

import (
	"testing"

	"github.com/jackc/pgerrcode"
	"github.com/stretchr/testify/require"

	"github.com/cellshift/cellshift/internal/local/pgtest"
)

// The seal exhausts the tenant's sequence while two statements that have passed their guard wait for a lock.
func TestLateUseOfAnExhaustedSequenceIsRetried(t *testing.T) {
	f := newFixture(t)
	pgtest.Exec(t, f.cells[0].AppDSN, "CREATE SEQUENCE counter MAXVALUE 100")
	pgtest.Exec(t, f.cells[1].AppDSN, "CREATE SEQUENCE counter START 7 MAXVALUE 8")
	const lateSQL = "DO $$ BEGIN PERFORM FROM org; EXECUTE 'SELECT next' || 'val(''counter'')'; END $$"
	f.beginMove()
	autocommit, explicit, blocker := f.connectClient("app@1"), f.connectClient("app@1"), pgtest.Connect(t, f.cells[0].AppDSN)
	f.executeSQL(explicit, "BEGIN", "SELECT current_database()")
	f.executeSQL(blocker, "BEGIN; LOCK org")
	autocommitResult, explicitResult := f.startSQL(autocommit, lateSQL), f.startSQL(explicit, lateSQL)
	f.waitUntil(0, "count(*) = 2 FROM pg_locks WHERE relation = 'public.org'::regclass AND NOT granted AND database = (SELECT oid FROM pg_database WHERE datname = current_database())")
	f.publishBuffering()
	f.finishCutover(f.freezeTenant())
	f.requireCell(1, f.connectClient("app@1"))
	f.executeSQL(blocker, "SELECT setval('counter', 100); COMMIT")
	require.NoError(t, <-autocommitResult)
	f.requireCode(pgerrcode.SerializationFailure, <-explicitResult)

	require.Equal(t, "8", f.queryText(autocommit, "SELECT nextval('counter')"))
	f.requireCode(pgerrcode.SequenceGeneratorLimitExceeded, f.trySQL(autocommit, "SELECT nextval('counter')"))
}

func TestSerializationFailureOfTheFenceIsNotRetryableAfterACommit(t *testing.T) {
	const raiseSQL = "DO $$ BEGIN RAISE serialization_failure USING SCHEMA = 'cellshift'; END $$"
	f := newFixture(t)
	conn := f.connectClient("app@1")
	f.requireCode(pgerrcode.SerializationFailure, f.trySQL(conn, incrementSQL+"; "+raiseSQL))
	f.requireCode(pgerrcode.ObjectNotInPrerequisiteState, f.trySQL(conn, incrementSQL+"; COMMIT; "+raiseSQL))
	f.requireCode(pgerrcode.SerializationFailure, f.trySQL(conn, incrementSQL+"; COMMIT; DO 'BEGIN RAISE serialization_failure; END'"))
	require.Equal(t, "2", f.queryText(conn, counterSQL))
}
