package heapscan

import (
	"context"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cellshift/cellshift/internal/cell/changelog"
	"github.com/cellshift/cellshift/internal/data/transfer"
	"github.com/cellshift/cellshift/internal/data/verify"
	"github.com/cellshift/cellshift/internal/local/pgtest"
)

// recordingJob serves a sweep of idle cells.
type recordingJob struct {
	pair             verify.Pair
	visitedPageCount atomic.Int64
	differing        []changelog.Key
}

func (*recordingJob) RunRead(_ context.Context, _ bool, read func() error) error { return read() }

func (job *recordingJob) VisitSourcePages(_ context.Context, pages transfer.PageRange) error {
	job.visitedPageCount.Add(pages.GetPageCount())
	return nil
}

func (job *recordingJob) UseSnapshots(_ context.Context, compare func(verify.Pair) error) error {
	return compare(job.pair)
}

func (job *recordingJob) RecordProgress(_ context.Context, _ SweepProgress, differing []changelog.Key) error {
	job.differing = append(job.differing, differing...)
	return nil
}

func (f *fixture) newSweep() (Sweep, *recordingJob) {
	job := &recordingJob{pair: verify.Pair{Source: verify.View{Pool: f.source.Pool}, Target: verify.View{Pool: f.target.Pool}}}
	return Sweep{Table: f.table, Pair: job.pair, Job: job}, job
}

func TestSweepFindsEveryDifferenceInAnyOrderOfTheTarget(t *testing.T) {
	for _, order := range []string{"g", "g DESC", "md5(g::text)", "g / 3000, md5(g::text)"} {
		t.Run(order, func(t *testing.T) {
			t.Parallel()
			f := newFixture(t)
			f.target.ExecAsMover(t, `INSERT INTO item SELECT g, 1, repeat(CASE WHEN g IN (2, 19999) THEN 'y' ELSE 'x' END, 200)
				FROM generate_series(0, 20001) g WHERE g NOT IN (1, 10000, 20000) ORDER BY `+order)
			sweep, job := f.newSweep()
			require.NoError(t, sweep.Run(t.Context()))
			found := map[changelog.Key]bool{}
			for _, key := range job.differing {
				found[key] = true
			}
			require.Len(t, found, 7)
			for _, key := range getKeys("0", "1", "2", "10000", "19999", "20000", "20001") {
				require.True(t, found[key], key)
			}
		})
	}
}

// listSteps returns what a sweep leaves to its resolver.
func (f *fixture) listSteps(sweep Sweep) (steps []step) {
	f.t.Helper()
	readers, err := sweep.newReaders(f.t.Context())
	require.NoError(f.t, err)
	for _, reader := range readers {
		go func() { _ = reader.readRanges(f.t.Context()) }()
	}
	resolver := &resolver{steps: make(chan step, 1000)}
	require.NoError(f.t, sweep.matchRows(f.t.Context(), readers, resolver))
	close(resolver.steps)
	for next := range resolver.steps {
		steps = append(steps, next)
	}
	return steps
}

func TestSweepOfAnOrderedCopyLooksNoRowUpAndResumesFromItsProgress(t *testing.T) {
	f := newFixture(t)
	pgtest.Exec(t, f.source.AppDSN, "INSERT INTO item SELECT g, 1, repeat('x', 200) FROM generate_series(20001, 60000) g")
	// The streams of a copy interleave their ranges.
	f.target.ExecAsMover(t, "INSERT INTO item SELECT g, 1, repeat('x', 200) FROM generate_series(1, 60000) g ORDER BY g / 4000, g % 500")
	f.table.RowCount = 60_000
	sweep, job := f.newSweep()
	for _, next := range f.listSteps(sweep) {
		require.Empty(t, next.rows)
		if sweep.Start.SweptFraction < 0.5 {
			sweep.Start.Cursors[next.cell] = next.progress.Cursors[next.cell]
			if next.cell == cellSource {
				sweep.Start.SweptFraction = next.progress.SweptFraction
			}
		}
	}
	require.Less(t, sweep.Start.SweptFraction, 0.8)

	pageCount := job.visitedPageCount.Swap(0)
	f.target.ExecAsMover(t, "DELETE FROM item WHERE id = 59000")
	require.NoError(t, sweep.Run(t.Context()))
	require.Equal(t, getKeys("59000"), job.differing)
	require.LessOrEqual(t, job.visitedPageCount.Load(), pageCount/2)
}
