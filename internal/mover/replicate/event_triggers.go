package replicate

import (
	"context"

	"github.com/jackc/pgx/v5"

	"github.com/cellshift/cellshift/internal/cell/fence"
	"github.com/cellshift/cellshift/internal/mover/cells"
)

// checkEventTriggers is a cutover gate for a move that has passed preflight without them: a revert, or one that an earlier release has started.
// The catalog check in the pause notices their later removal.
func (cellChecks *cellChecker) checkEventTriggers(ctx context.Context) (*waitReason, error) {
	for _, endpoint := range []*cells.Endpoint{cellChecks.source, cellChecks.target} {
		var exists bool
		err := endpoint.Reads.Use(ctx, func(conn *pgx.Conn) (err error) {
			exists, err = fence.HasEventTriggers(ctx, conn)
			return err
		})
		if err != nil {
			return nil, err
		}
		if !exists {
			return newWaitReason("the event triggers of cell %s: %s", endpoint.Name, fence.EventTriggerRemedy), nil
		}
	}
	return nil, nil
}
