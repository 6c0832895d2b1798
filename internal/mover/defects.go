package mover

import (
	"bytes"
	"context"
	"runtime"
	"sync"
	"time"

	"github.com/cellshift/cellshift/internal/pg"
	"github.com/cellshift/cellshift/internal/util/failpoint"
)

// injectDefects does nothing in a binary without failpoints.
func (job *job) injectDefects(ctx context.Context) {
	if failpoint.IsEnabled(failpoint.Name("job/fatal-error/" + job.lease.Tenant)) {
		new(sync.Mutex).Unlock()
	}
	if failpoint.IsEnabled(failpoint.Name("job/memory-leak/" + job.lease.Tenant)) {
		var leaked [][]byte
		for pg.Sleep(ctx, 10*time.Millisecond) == nil {
			leaked = append(leaked, bytes.Repeat([]byte{1}, 1<<20))
		}
		runtime.KeepAlive(leaked)
	}
}
