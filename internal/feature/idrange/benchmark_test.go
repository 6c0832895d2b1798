package idrange

import (
	"errors"
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cellshift/cellshift/internal/domain"
	"github.com/cellshift/cellshift/internal/local/pgtest"
)

// BenchmarkGrantUnderLoad reports what a move's grant costs a client of short inserts, beside clients whose transactions have a mean duration.
func BenchmarkGrantUnderLoad(b *testing.B) {
	for _, load := range []struct {
		clientCount               int
		meanDuration, lockTimeout time.Duration
	}{
		{16, 5 * time.Millisecond, 500 * time.Millisecond}, {16, 100 * time.Millisecond, 500 * time.Millisecond}, {16, 250 * time.Millisecond, 500 * time.Millisecond},
		{1, 1500 * time.Millisecond, 500 * time.Millisecond}, {8, 1500 * time.Millisecond, 500 * time.Millisecond}, {8, 1500 * time.Millisecond, 3 * time.Second},
	} {
		b.Run(fmt.Sprintf("clients=%d/mean=%s/timeout=%s", load.clientCount, load.meanDuration, load.lockTimeout), func(b *testing.B) {
			f := newFleet(b, wideDDL, "a", "b")
			f.assignIDRanges("b", "a")
			schema := f.loadSchema("a")
			schema.SequenceLockTimeout = load.lockTimeout
			for range load.clientCount {
				stopClient := f.startClient(fmt.Sprintf(`INSERT INTO items DEFAULT VALUES; SELECT pg_sleep(random() * %f)`, 2*load.meanDuration.Seconds()))
				defer func() { require.NoError(b, stopClient()) }()
			}
			var longestWait atomic.Int64
			conn := pgtest.Connect(b, f.cells["b"])
			stopProbe := startLoop(func() error {
				start := time.Now()
				_, err := conn.Exec(b.Context(), `SET synchronous_commit = off; SELECT nextval('items_id_seq')`)
				longestWait.Store(max(longestWait.Load(), time.Since(start).Milliseconds()))
				time.Sleep(time.Millisecond)
				return err
			})
			grantCount := 0
			for b.Loop() {
				b.StopTimer()
				f.prepareMove("b", "a")
				time.Sleep(2 * load.meanDuration)
				b.StartTimer()
				if err := PrepareMove(b.Context(), f.store, "a", "b", f.registered, schema); !errors.Is(err, ErrSequenceInUse) {
					require.NoError(b, err)
					grantCount++
				}
			}
			require.NoError(b, stopProbe())
			b.ReportMetric(float64(grantCount), "grants")
			b.ReportMetric(float64(longestWait.Load()), "longest-wait-ms")
		})
	}
}

// BenchmarkPrepareMove replaces the idle shares of 300 sequences. The cost of a commit that follows ALTER SEQUENCE grows with shared_buffers.
func BenchmarkPrepareMove(b *testing.B) {
	server := pgtest.NewServer(b, pgtest.Options{Settings: map[string]string{"shared_buffers": "4GB"}})
	f := newFleet(b, "")
	for _, name := range []domain.CellName{"a", "b"} {
		f.addDatabase(name, server.NewDatabase(b), formatSerialTables(300))
	}
	f.assignIDRanges("b", "a")
	schema, source, target := f.loadSchema("a"), domain.CellName("a"), domain.CellName("b")
	for b.Loop() {
		require.NoError(b, PrepareMove(b.Context(), f.store, source, target, f.registered, schema))
		source, target = target, source
	}
}

func formatSerialTables(tableCount int) (ddl string) {
	for index := range tableCount {
		ddl += fmt.Sprintf("CREATE TABLE table_%d (id bigserial PRIMARY KEY, org_id bigint);", index)
	}
	return ddl
}
