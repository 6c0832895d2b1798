package replicate

import (
	"context"
	"time"

	"github.com/cellshift/cellshift/internal/cell/fence"
	"github.com/cellshift/cellshift/internal/mover/cells"
	"github.com/cellshift/cellshift/internal/pg"
	"github.com/cellshift/cellshift/internal/util/textformat"
)

const (
	// maxReplayLag is about the time for which the pause waits for a standby.
	maxReplayLag = 500 * time.Millisecond
	// replayReportTimeout lets a standby's report of its replay reach the primary.
	replayReportTimeout = 100 * time.Millisecond
)

// checkStandbys keeps an attempt from starting while a standby would fail it, or would know nothing of it if promoted.
func (cellChecks *cellChecker) checkStandbys(ctx context.Context) (*waitReason, error) {
	if err := fence.PermitSeal(ctx, cellChecks.source.Control, cellChecks.Lease); err != nil {
		return nil, err
	}
	for _, endpoint := range []*cells.Endpoint{cellChecks.source, cellChecks.target} {
		address, err := pg.FindDetachedStandby(ctx, endpoint.DSN)
		if err != nil {
			return nil, err
		}
		if address != "" {
			return newWaitReason("standby %s of %s to stream from its primary, or to be stopped", address, endpoint.Name), nil
		}
		if reason, err := checkStandbyReplay(ctx, endpoint); reason != nil || err != nil {
			return reason, err
		}
	}
	address, err := pg.FindHostWithoutCommits(ctx, cellChecks.target.Control, cellChecks.target.DSN, cellChecks.GetSpecification().GetTargetPrimaryHosts(), false)
	if err != nil {
		return nil, err
	}
	if address != "" {
		return newWaitReason("host %s of %s to confirm that it has received the copy, because it would lack the tenant if promoted; "+
			"if it will not be promoted, run `cellshift cell add %s` with a DSN that omits it", address, cellChecks.target.Name, cellChecks.target.Name), nil
	}
	return cellChecks.checkUninformedStandbys(ctx)
}

// checkUninformedStandbys waits for a standby of the source that can lack the export or its permission to be sealed. A stopped one
// is safe: it replays both before any commit of its next lifetime, and without such a commit its promotion counts as a restore.
func (cellChecks *cellChecker) checkUninformedStandbys(ctx context.Context) (*waitReason, error) {
	address, err := pg.FindHostWithoutCommits(ctx, cellChecks.source.Control, cellChecks.source.DSN, cellChecks.GetSpecification().GetSourcePrimaryHosts(), false)
	if err != nil || address == "" {
		return nil, err
	}
	return newWaitReason("host %s of %s to confirm that it has received the start of this move, because it would serve the tenant if promoted; "+
		"if it will not be promoted, run `%s` with a DSN that omits it", address, cellChecks.source.Name, textformat.FormatCommand("cell add", string(cellChecks.source.Name))), nil
}

// checkStandbyReplay selects the delayed standbys, for which the pause waits only until they have flushed its commits.
// A promotion replays all flushed WAL, and a router's read waits for the standby's replay by itself. A standby that is
// synchronous, or that the DSN lists and has no recovery_min_apply_delay, may have other readers and must replay.
func checkStandbyReplay(ctx context.Context, endpoint *cells.Endpoint) (*waitReason, error) {
	position, err := fence.GetReplayTarget(ctx, endpoint.Control)
	if err != nil || position == "" {
		return nil, err
	}
	lagging, err := fence.ListLaggingStandbys(ctx, endpoint.Control, position, maxReplayLag)
	if err != nil {
		return nil, err
	}
	if len(lagging) > 0 {
		address, err := pg.FindLaggingStandby(ctx, endpoint.DSN, position)
		if err != nil {
			return nil, err
		}
		if address != "" {
			return newWaitReason("standby %s of %s to replay its WAL within %s, or to be stopped", address, endpoint.Name, maxReplayLag), nil
		}
		// A listed standby may have caught up meanwhile.
		lagging, err = fence.ListLaggingStandbys(ctx, endpoint.Control, position, replayReportTimeout)
		if err != nil {
			return nil, err
		}
	}
	for _, standby := range lagging {
		if !standby.HasFlushed {
			return newWaitReason("%s of %s to receive its WAL within %s, or to be stopped", standby.Description, endpoint.Name, maxReplayLag), nil
		}
		if standby.IsSynchronous {
			return newWaitReason("%s of %s to replay its WAL within %s, or to leave synchronous_standby_names", standby.Description, endpoint.Name, maxReplayLag), nil
		}
	}
	return nil, fence.SetDelayedStandbys(ctx, endpoint.Control, lagging)
}
