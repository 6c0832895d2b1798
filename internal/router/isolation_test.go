package router_test

import (
	"strings"
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgproto3"
	"github.com/stretchr/testify/require"
)

func encodeQuery(sql string) string {
	message, _ := (&pgproto3.Query{String: sql}).Encode(nil)
	return string(message)
}

// Each client sends its input and never reads.
func TestBlockedClientsDoNotStallANeighbour(t *testing.T) {
	f := newFixture(t, withPoolSize(12, 11))
	const lockSQL = "SELECT pg_advisory_xact_lock(7)"
	f.executeSQL(f.admins[0], "SELECT pg_advisory_lock(7)")
	neighbour, padding := f.connectClient("app@2"), strings.Repeat(" ", 16<<20)
	for name, input := range map[string]string{
		"partial message":    encodeQuery(counterSQL)[:9],
		"lock wait":          encodeQuery(lockSQL),
		"unread result":      encodeQuery("SELECT repeat('x', 1000) FROM generate_series(1, 50000)"),
		"unread pipeline":    strings.Repeat(encodeQuery("SELECT repeat('x', 15000)"), 5000),
		"unread COPY":        encodeQuery("COPY (SELECT repeat('x', 1000) FROM generate_series(1, 50000)) TO STDOUT"),
		"unread notices":     encodeQuery("DO $$ BEGIN FOR i IN 1 .. 50000 LOOP RAISE NOTICE '%', repeat('x', 1000); END LOOP; END $$"),
		"COPY without data":  encodeQuery("COPY item FROM STDIN"),
		"large queued query": encodeQuery(lockSQL) + encodeQuery(counterSQL+padding),
	} {
		conn, err := f.connectClient("app@1").PgConn().Hijack()
		require.NoError(t, err)
		t.Cleanup(func() { _ = conn.Conn.Close() })
		go func() { _, _ = conn.Conn.Write([]byte(input)) }()
		var maxLatency time.Duration
		for end := time.Now().Add(100 * time.Millisecond); time.Now().Before(end); {
			start := time.Now()
			f.executeSQL(neighbour, "SELECT n FROM item WHERE org_id = '2'")
			maxLatency = max(maxLatency, time.Since(start))
		}
		t.Logf("%s: the longest query took %v", name, maxLatency)
	}
	f.requireCell(1, f.connectClient("app@3"))
}
