package copier

import (
	"context"
	"errors"
	"time"

	"github.com/cellshift/cellshift/internal/pg"
	"github.com/cellshift/cellshift/internal/schema/catalog"
)

// batchCompletionTimeout bounds the time for which a batch outlives a run that DDL has ended.
const batchCompletionTimeout = time.Minute

// outliveDDL returns a context that ends with ctx, except that it lasts up to batchCompletionTimeout longer if DDL has ended the run.
// A batch that commits then is like one that commits just before the run notices the DDL: the next run verifies the tables that have changed.
func outliveDDL(ctx context.Context) (context.Context, context.CancelFunc) {
	extended, cancel := context.WithCancelCause(context.WithoutCancel(ctx))
	stopWatching := context.AfterFunc(ctx, func() {
		if errors.Is(context.Cause(ctx), catalog.ErrChanged) {
			_ = pg.Sleep(extended, batchCompletionTimeout) // The batch's end cancels it.
		}
		cancel(context.Cause(ctx))
	})
	return extended, func() {
		stopWatching()
		cancel(nil)
	}
}
