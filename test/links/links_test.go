package links

import (
	"flag"
	"fmt"
	"testing"

	"github.com/cellshift/cellshift/test/testcluster"
)

var (
	firstSeed = flag.Uint64("seed", 1, "the first seed of the histories and their schedules")
	seedCount = flag.Uint64("seeds", 2, "the number of seeds, each with its own clusters")
)

func TestMain(m *testing.M) { testcluster.Main(m) }

func runSeeds(t *testing.T, run func(*fixture)) {
	t.Parallel()
	for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
		t.Run(fmt.Sprint("seed-", seed), func(t *testing.T) {
			t.Parallel()
			run(newFixture(t, seed))
		})
	}
}

func TestLinksThatChangeFromStartToRevertLoseNoRow(t *testing.T) {
	runSeeds(t, func(f *fixture) {
		f.runBatch(f.startMoves)
		f.requireReadyMoves()
		for range 3 {
			f.runBatch(nil)
		}
		f.runBatch(f.requestCutovers)
		f.requireMovedRows()
		for range 2 {
			f.runBatch(nil)
		}
		f.runBatch(f.requestReverts)
		f.requireMovedRows()
	})
}

// A gap in the log is followed by a verification, which would repair what an earlier batch has lost.
func TestLinksThatChangeAcrossMoverFailuresLoseNoRow(t *testing.T) {
	runSeeds(t, func(f *fixture) {
		f.startMoves()
		f.requireReadyMoves()
		f.cluster.Kill(moverName)
		f.runBatch(f.restartMoverWithoutSlot)
		f.requireReadyMoves()
		f.runBatch(f.restartMover)
		f.runBatch(f.requestCutovers)
		f.requireMovedRows()
	})
}
