package direct

import (
	"context"
	"errors"
	"net"
	"sync/atomic"

	"github.com/jackc/pgx/v5"
)

var errCommitNotCancelled = errors.New("a COMMIT is never cancelled")

// commitTracer follows the commits of one connection.
type commitTracer struct {
	commandTagTracer
	isCommitting atomic.Bool
}

// preventCommitCancellation suppresses the cancel request that pgx sends when a context ends during commitTransaction.
// That request would end the wait for a synchronous standby, and so let others read a commit that a failover loses.
func preventCommitCancellation(_ context.Context, config *pgx.ConnConfig) error {
	tracer, dial := &commitTracer{}, config.DialFunc
	config.Tracer = tracer
	config.DialFunc = func(ctx context.Context, network, address string) (net.Conn, error) {
		if tracer.isCommitting.Load() {
			return nil, errCommitNotCancelled
		}
		return dial(ctx, network, address)
	}
	return nil
}

func (tracer *commitTracer) TraceQueryStart(ctx context.Context, _ *pgx.Conn, _ pgx.TraceQueryStartData) context.Context {
	if ctx.Value(tracer.commandTagTracer) != nil {
		tracer.isCommitting.Store(true)
	}
	return ctx
}

func (tracer *commitTracer) TraceQueryEnd(ctx context.Context, conn *pgx.Conn, data pgx.TraceQueryEndData) {
	tracer.commandTagTracer.TraceQueryEnd(ctx, conn, data)
	if !conn.IsClosed() { // Otherwise another goroutine is about to send the request.
		tracer.isCommitting.Store(false)
	}
}
