package transfer

import (
	"fmt"
	"os"
	"testing"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"

	"github.com/cellshift/cellshift/internal/cell/changelog"
	"github.com/cellshift/cellshift/internal/local/pgtest"
	"github.com/cellshift/cellshift/internal/pg"
)

// getBackendNanoseconds returns the CPU time of the pool's only backend. It needs Linux.
func getBackendNanoseconds(b *testing.B, pool *pg.Pool) (nanoseconds int64) {
	require.NoError(b, pool.Use(b.Context(), func(conn *pgx.Conn) error {
		statistics, err := os.ReadFile(fmt.Sprintf("/proc/%d/schedstat", conn.PgConn().PID()))
		if err == nil {
			_, err = fmt.Sscan(string(statistics), &nanoseconds)
		}
		return err
	}))
	return nanoseconds
}

// BenchmarkRound reports, for each key, the WAL and the CPU time of a round that updates in place, and of one that deletes and copies.
func BenchmarkRound(b *testing.B) {
	const updateSQL = "UPDATE item SET hit_count = hit_count + 1 WHERE id = ANY ($1)"
	const insertSQL = "INSERT INTO item SELECT id + 1000000 * $2, org_id, 0, a, b, c, body FROM item WHERE id = ANY ($1)"
	server := pgtest.NewServer(b, pgtest.Options{Settings: map[string]string{"autovacuum": "off", "full_page_writes": "off", "shared_buffers": "512MB", "max_wal_size": "8GB"}})
	for _, example := range []struct {
		name                         string
		rowCount, keyCount, bodySize int
		isInsert                     bool
	}{
		{"narrow", 100_000, 1, 192, false}, {"narrow", 100_000, 16, 192, false}, {"narrow", 100_000, 128, 192, false}, {"narrow", 100_000, 2000, 192, false},
		{"wide", 10_000, 2, 4096, false}, {"wide", 10_000, 500, 4096, false}, {"document", 100, 20, 512_000, false},
		{"inserted", 100_000, 16, 192, true}, {"inserted", 100_000, 2000, 192, true},
	} {
		for _, method := range []string{"update", "replace"} {
			b.Run(fmt.Sprintf("%s/keys=%d/%s", example.name, example.keyCount, method), func(b *testing.B) {
				replication := startItemReplication(b, server.NewDatabase, `CREATE TABLE item (id int PRIMARY KEY, org_id bigint NOT NULL, hit_count int, a text, b text, c text, body text) WITH (fillfactor = 80);
					CREATE INDEX ON item (org_id); CREATE INDEX ON item (a); CREATE INDEX ON item (b)`, fmt.Sprintf(`INSERT INTO item SELECT id, 1, 0, md5('a' || id), md5('b' || id), md5('c' || id), body
					FROM generate_series(0, %d) id, (SELECT string_agg(md5(part::text), '') FROM generate_series(1, %d) part) parts(body); ANALYZE item`, example.rowCount-1, example.bodySize/32))
				pgtest.Exec(b, replication.target.AdminDSN, "ANALYZE item")
				replication.forceUpdates()
				if method == "replace" {
					replication.forbidUpdates()
				}
				writer, roundCount, totals := pgtest.Connect(b, replication.source.AppDSN), 0, map[string]int64{}
				for b.Loop() {
					roundCount++
					ids, keys := make([]int, example.keyCount), make([]changelog.Key, example.keyCount)
					statement, arguments, offset := updateSQL, []any{ids}, 0
					if example.isInsert {
						statement, arguments, offset = insertSQL, []any{ids, roundCount}, 1_000_000*roundCount
					}
					for index := range ids {
						ids[index] = (roundCount*example.keyCount + index) * 7919 % example.rowCount
						keys[index] = changelog.NewKey(fmt.Sprint(ids[index] + offset))
					}
					totals["source-WAL-B/key"] += replication.measureWAL(func() {
						_, err := writer.Exec(b.Context(), statement, arguments...)
						require.NoError(b, err)
					})
					sourceStart, targetStart := getBackendNanoseconds(b, replication.Source), getBackendNanoseconds(b, replication.Target)
					totals["target-WAL-B/key"] += replication.measureWAL(func() { require.NoError(b, replication.applyRound(keysByName{"item": keys})) })
					totals["source-CPU-ns/key"] += getBackendNanoseconds(b, replication.Source) - sourceStart
					totals["target-CPU-ns/key"] += getBackendNanoseconds(b, replication.Target) - targetStart
				}
				for unit, total := range totals {
					b.ReportMetric(float64(total)/float64(roundCount*example.keyCount), unit)
				}
			})
		}
	}
}
