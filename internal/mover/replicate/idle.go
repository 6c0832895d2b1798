package replicate

import (
	"context"
	"time"

	"github.com/cellshift/cellshift/internal/pg"
)

// This file keeps a job working through a proxy that closes idle connections.

// runWithKeepalive runs work, which must not use the control connections.
func (run *run) runWithKeepalive(ctx context.Context, work func() error) error {
	return pg.RunWithKeepalive(ctx, work, run.source.Control, run.target.Control)
}

// pingControls keeps the control connections, which most rounds do not use, from being idle.
func (loop *roundLoop) pingControls(ctx context.Context) error {
	if time.Since(loop.pingedAt) < pg.KeepaliveInterval {
		return nil
	}
	loop.pingedAt = time.Now()
	return pg.Ping(ctx, loop.source.Control, loop.target.Control)
}
