package fieldfailures

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cellshift/cellshift/internal/local/pgtest"
)

// Any role may call pg_logical_emit_message with the fence's prefix.
func TestForgedLogMessagesNeitherStopAMoveNorChangeARow(t *testing.T) {
	t.Parallel()
	f := newFixture(t, application{
		sourceRows: "INSERT INTO notes VALUES (1, 1), (3, 3)",
		targetRows: "INSERT INTO notes VALUES (900, 900)",
	})
	projectsOID := pgtest.QueryValue[string](t, f.GetAppDSN(source), "SELECT 'projects'::regclass::oid::text")
	// "|" stands for the separator, and "@" for the OID of projects.
	messages := []string{
		"", "r", "|", "||", "r|1", "r|1|", "r|1|x|1", "r|1|99999999999|1", "rr|1|@|1", "\xff|1|@|1", "||@|1", "x|1|@|id|1",
		"r|\xff\xfe|@|1", "r||@|1", "r|unknown|@|1", "r|2|@|3", "r|" + strings.Repeat("7", 1<<20) + "|@|1",
		"r|1|0|1", "r|1|1259|1", "r|1|@", "r|1|@|1|2", "r|1|@|3", "r|1|@|900",
		"t|1|@", "t|1|@|absent|1", "t|1|@|id|3", "t|1|@|id|900", "d|1|@|id|900", "c|1|@|id|900",
		"r|1|@|text", "r|1|@|", "r|1|@|99999999999999999999", "r|1|@|\xfe", "r|1|@|\xff\xfe", "r|1|@|1'); --", "r|1|@|\"\\{",
		"t|1|@|id|text", "d|1|@|id|\xfe", "d|1|@|\xfe|1",
		"m||0|0", "m|1|0|1", "m|1|0|x", "m|\xff|0|18446744073709551615",
	}
	conn := f.openSession(source, "")
	replacer := strings.NewReplacer("|", "\x00", "@", projectsOID)
	// Each message shares a transaction with a write that must arrive.
	writeForgedMessages := func() {
		for _, message := range messages {
			f.execInSession(conn, fmt.Sprintf(`SELECT pg_logical_emit_message(is_transactional, 'cellshift', '\x%x'::bytea) FROM unnest('{t,f}'::boolean[]) is_transactional;
				INSERT INTO projects SELECT max(id) + 1, 1 FROM projects`, replacer.Replace(message)))
		}
	}
	f.startReadyMove()
	writeForgedMessages()
	f.waitForRound()

	// The messages of a paused move pass through the spool.
	f.runMoveCommand("pause")
	writeForgedMessages()
	f.execSQL(source, incrementSQL)
	position := pgtest.QueryValue[string](t, f.GetAdminDSN(source), "SELECT pg_current_wal_lsn()::text")
	f.waitForCondition(source, "SELECT confirmed_flush_lsn >= '"+position+"' FROM pg_replication_slots WHERE slot_type = 'logical'")
	f.runMoveCommand("resume")

	f.finishMove()
	f.requireCopied(tenantProjects)
	f.requireRows(target, allNotes, "(1,1)", "(900,900)")
	require.Equal(t, []string{"(900)"}, f.listRows(target, "SELECT id FROM projects WHERE organization_id <> 1"))
	f.execSQL(target, "DELETE FROM projects WHERE id = 900; INSERT INTO projects VALUES (900, 9), (3, 9)")
}
