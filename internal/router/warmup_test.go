package router

import (
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cellshift/cellshift/internal/router/pool"
)

func TestWarmUpCollectsStatementsInBatches(t *testing.T) {
	current := &warmUp{names: map[string]bool{}, workload: pool.Workload{Version: 1, Statements: map[*pool.Settings][]*pool.Statement{}}}
	versions := map[uint64]bool{}
	for index := range 100 {
		current.addStatement(pool.DefaultSettings, pool.NewInternalStatement("SELECT "+strconv.Itoa(index)))
		versions[current.getWorkload(time.Hour).Version] = true
	}
	require.Len(t, versions, 1, "each version costs a hand-over of every backend")
	current.nextBatchTime = time.Now()
	require.Len(t, current.getWorkload(time.Hour).Statements[pool.DefaultSettings], 100)
}
