package main

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	cellshiftv1 "github.com/cellshift/cellshift/api/cellshift/v1"
	"github.com/cellshift/cellshift/bench/internal/measure"
)

func TestPhaseRecordFindsTheTailAndItsTables(t *testing.T) {
	phase := &phaseRecord{tableEnds: map[string]time.Duration{}}
	for second, rowCount := range []int64{0, 60, 95, 100, 100} {
		move := &cellshiftv1.Move{Progress: &cellshiftv1.Progress{RowsCopied: rowCount, Tables: []*cellshiftv1.TableProgress{
			{Table: "small", ChunksTotal: 2, ChunksVerified: int32(min(second, 2))},
			{Table: "large", ChunksTotal: 4, ChunksVerified: int32(second)},
		}}}
		if second >= 3 {
			move.WaitingFor = []string{"a lock for 1 s", "a lock for 2.5 s"}[second-3]
		}
		phase.addPoll(time.Duration(second)*time.Second, move)
	}
	require.Equal(t, time.Second, phase.getTimeOf("rows copied", 0.5))
	require.Equal(t, 2*time.Second, phase.getTimeOf("rows copied", tailFraction))
	require.Equal(t, 4*time.Second, phase.getTimeOf("tables verified", 1))
	require.Equal(t, map[string]float64{"small": 1, "large": 3}, phase.getTableSeconds())
	require.Equal(t, map[string]float64{"nothing": 0.5, "a lock for N s": 0.5}, phase.getWaits(measure.Period{Start: time.Second, End: 5 * time.Second}))
}
