package mover

import (
	"errors"
	"fmt"
	"io"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cellshift/cellshift/internal/domain"
	"github.com/cellshift/cellshift/internal/pg"
)

func TestOnlyRepeatedCrashesAreCounted(t *testing.T) {
	t.Parallel()
	backendCrash := func(runNumber int) string { return fmt.Sprint("1/", runNumber) }
	serverRestart := func(runNumber int) string { return fmt.Sprint(runNumber, "/1") }
	noRestart := func(int) string { return "1/1" }
	for name, test := range map[string]struct {
		getStartID    func(runNumber int) string
		outcome       runOutcome
		stepsPerRun   int64
		expectedCount int
	}{
		"backend crash beside progress":   {backendCrash, runOutcome{err: io.EOF}, 1, 4},
		"backend crash in an index build": {backendCrash, runOutcome{err: io.EOF, duration: 30 * time.Minute}, 0, 4},
		"rare backend crash":              {backendCrash, runOutcome{err: io.EOF, duration: 30 * time.Minute}, 1, 0},
		"restart without progress":        {serverRestart, runOutcome{err: io.EOF}, 0, 4},
		"restart beside progress":         {serverRestart, runOutcome{err: io.EOF}, 1, 0},
		"restart of a ready move's cell":  {serverRestart, runOutcome{err: io.EOF, isCurrent: true}, 0, 0},
		"lost connection":                 {noRestart, runOutcome{err: io.EOF}, 0, 0},
		"reset of the statistics":         {backendCrash, runOutcome{err: errReassigned}, 0, 0},
	} {
		var counter cellCrashCounter
		crashCount := 0
		for runNumber := range 5 {
			err := counter.recordInstances(map[domain.CellName]serverInstance{"cell-2": {startID: pg.ServerStartID(test.getStartID(runNumber))}})
			if crash, isCrash := errors.AsType[*cellCrashError](err); isCrash {
				crashCount = crash.count
			}
			test.outcome.stepCount += test.stepsPerRun
			counter.endRun(test.outcome)
		}
		require.Equal(t, test.expectedCount, crashCount, name)
	}
}
