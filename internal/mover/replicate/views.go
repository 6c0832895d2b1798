package replicate

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/cellshift/cellshift/internal/domain"
	"github.com/cellshift/cellshift/internal/mover/cells"
	"github.com/cellshift/cellshift/internal/schema/schemadiff"
	"github.com/cellshift/cellshift/internal/util/sliceutil"
)

// viewState relates the target's materialized views to the source's. Its maps have versions by name.
type viewState struct {
	// observed was read before observedAt.
	observed   map[string]schemadiff.Version
	observedAt time.Time
	// refreshed has the versions that the target's views are at least as new as.
	refreshed map[string]schemadiff.Version
	// written has the target's versions, after the mover's refresh, of the views from which another refresh would remove the tenant.
	written map[string]schemadiff.Version
	// blocking has the names of the views whose refresh has ended with schemadiff.ErrBlockingRefresh. Another try would block their readers again.
	blocking []string
}

// refreshViews makes the target's materialized views at least as new as the source's, for the tenant's rows.
// That takes a complete round between the source's refresh and the target's.
func (maintainer *targetMaintainer) refreshViews(ctx context.Context) (*waitReason, error) {
	source, target := maintainer.catalogs.getDefinitionCells()
	unpopulated, err := schemadiff.ListUnpopulatedViews(ctx, source)
	if err != nil {
		return nil, err
	}
	views, err := schemadiff.ListStaleViews(ctx, source, target)
	if err != nil {
		return nil, err
	}
	state, versions := &maintainer.definitions.views, maps.Clone(unpopulated)
	for _, view := range views {
		if view.HasRowSecurity {
			description, remedy := view.DescribeRowSecurity()
			return newWaitReason("a schema that can be moved: %s; remedy: %s", description, remedy), nil
		}
		versions[view.Name] = view.Version
	}
	if !maps.Equal(versions, state.observed) {
		if state.observed != nil {
			maintainer.refreshLock.recordOutdatedViews(slices.Sorted(maps.Keys(versions)))
		}
		*state = viewState{observed: versions, observedAt: time.Now(), refreshed: unpopulated, written: map[string]schemadiff.Version{}, blocking: state.blocking}
	}
	for _, view := range views {
		if state.refreshed[view.Name] == view.Version && (!view.ReadsHiddenRows || state.written[view.Name] == view.TargetVersion) {
			continue
		}
		description := fmt.Sprintf("%s on cell %s", view.GetRefreshSQL(), maintainer.target.Name)
		remedy := fmt.Sprintf("to skip it, add %q to allowed_differences in the tenancy file", view.GetContentName())
		if maintainer.Status.GetSyncedAt().Before(state.observedAt) {
			sendSignal(maintainer.wake)
			return newWaitReason("%s, which follows every refresh on cell %s; %s", description, maintainer.source.Name, remedy), nil
		}
		maintainer.Status.SetWaitingFor(description)
		version, err := schemadiff.Version(""), schemadiff.ErrBlockingRefresh
		if view.IsConcurrent() || !slices.Contains(state.blocking, view.Name) {
			maintainer.refreshLock.isTargetRefreshing.Store(true)
			version, err = view.Refresh(ctx, maintainer.target.Snapshots, maintainer.Lease.Tenant)
			maintainer.refreshLock.isTargetRefreshing.Store(false)
		}
		if errors.Is(err, schemadiff.ErrBlockingRefresh) {
			state.blocking = sliceutil.AppendDistinct(state.blocking, view.Name)
		}
		if err != nil {
			return newWaitReason("%s, which has failed: %v; %s", description, err, remedy), context.Cause(ctx)
		}
		state.refreshed[view.Name] = view.Version
		if view.ReadsHiddenRows {
			state.written[view.Name] = version
		}
	}
	return nil, nil
}

// checkViewVersions fails if a cell has refreshed a view since refreshViews. It follows the seal, which ends the tenant's reads on the source.
func (maintainer *targetMaintainer) checkViewVersions(ctx context.Context, _ domain.Attempt) error {
	for cell, versions := range map[*cells.Endpoint]map[string]schemadiff.Version{maintainer.source: maintainer.definitions.views.refreshed, maintainer.target: maintainer.definitions.views.written} {
		name, err := schemadiff.FindRefreshedView(ctx, cell.DefinitionChecks, versions, cell == maintainer.target)
		if err != nil {
			return err
		}
		if name != "" {
			return fmt.Errorf("%w: cell %s has refreshed materialized view %s", errNotDrained, cell.Name, name)
		}
	}
	return nil
}
