package fieldfailures

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cellshift/cellshift/internal/local/pgtest"
)

// delayCommitSQL has the effect of a network that delays the last message of a final round's transfer, which has its COMMIT, and delivers
// the mover's cancel request first. The delay ends when another transaction has inserted the same event. It occurs once.
const delayCommitSQL = `CREATE SEQUENCE cellshift.delay_count; GRANT ALL ON cellshift.delay_count TO PUBLIC;
	CREATE FUNCTION cellshift.delay_commit() RETURNS trigger LANGUAGE plpgsql SECURITY DEFINER SET client_connection_check_interval = 0 AS $$ BEGIN
		IF NOT EXISTS (SELECT FROM public.events WHERE xmin = pg_current_xact_id()::xid)
			OR NOT EXISTS (SELECT FROM pg_locks WHERE locktype = 'advisory' AND classid = 1129533505 AND mode = 'ExclusiveLock') THEN
			RETURN NULL;
		ELSIF nextval('cellshift.delay_count') = 1 THEN
			WHILE NOT EXISTS (SELECT FROM public.events GROUP BY number HAVING count(*) > 1) LOOP
				BEGIN PERFORM pg_sleep(0.05); EXCEPTION WHEN query_canceled THEN END;
			END LOOP;
		END IF;
		RETURN NULL;
	END $$;
	CREATE TRIGGER delay_commit BEFORE UPDATE ON cellshift.target_ledger EXECUTE FUNCTION cellshift.delay_commit();
	ALTER TABLE cellshift.target_ledger ENABLE REPLICA TRIGGER delay_commit`

func TestTransferOfAnAbortedAttemptCannotCommitAfterALaterRound(t *testing.T) {
	t.Parallel()
	f := newFixture(t, application{schema: "CREATE TABLE events (organization_id bigint NOT NULL, number int); CREATE TABLE tasks (id bigserial PRIMARY KEY, organization_id bigint NOT NULL)"})
	pgtest.Exec(t, f.GetAdminDSN(target), delayCommitSQL)
	f.startReadyMove()
	f.ArmFailpoint(moverName, "cutover/before-prepare", "stop")
	f.requestCutover()
	f.WaitForSuspension(moverName)
	// A sequence beyond its share aborts the attempt, with an error after which the job continues.
	f.execSQL(source, fmt.Sprintf("INSERT INTO events VALUES (1, 1); ALTER SEQUENCE tasks_id_seq NO MAXVALUE; SELECT setval('tasks_id_seq', %d)", int64(1)<<50))
	f.Resume(moverName)
	f.waitForCutover()
	require.Contains(t, f.ReadLog(moverName), "target sequence is behind", "the first attempt was aborted")
	f.requireRows(target, "SELECT * FROM events", "(1,1)")
}
