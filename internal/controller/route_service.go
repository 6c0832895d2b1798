package controller

import (
	"cmp"
	"context"
	"time"

	"connectrpc.com/connect"

	cellshiftv1 "github.com/cellshift/cellshift/api/cellshift/v1"
	"github.com/cellshift/cellshift/internal/controller/authority"
	"github.com/cellshift/cellshift/internal/controller/presence"
	"github.com/cellshift/cellshift/internal/domain"
)

const (
	// registrationTimeout covers the time until the coordinator finds a root row that was inserted directly.
	registrationTimeout = 1200 * time.Millisecond
	// confirmationTimeout also covers the other cells' checks of that key. A router's lookup ends after 3 s.
	confirmationTimeout = 2800 * time.Millisecond
)

type routeService struct{ *controller }

func (s routeService) GetRoute(ctx context.Context, request *cellshiftv1.GetRouteRequest) (*cellshiftv1.GetRouteResponse, error) {
	tenant, err := s.readTenant(ctx, request.GetTenant())
	if err != nil {
		return nil, err
	}
	for start := time.Now(); time.Since(start) < getRouteTimeout(tenant); {
		changed := s.store.Tenants.Changed.GetChannel()
		if remaining := getRouteTimeout(s.store.GetTenant(tenant.Key)) - time.Since(start); remaining > 0 && authority.Wait(ctx, changed, remaining) {
			continue
		}
		tenant, err = s.store.ReadTenant(ctx, tenant.Key)
		if err != nil {
			return nil, err
		}
	}
	if tenant.GetIsClaimPending() {
		return nil, authority.NewError(authority.ErrTryLater, "tenant %q is new, and the other cells have not confirmed yet that its key is unique", tenant.Key)
	}
	if err := cmp.Or(tenant.CheckRoute(), tenant.CheckUnique()); err != nil {
		return nil, err
	}
	cell, err := s.store.Cells.Read(ctx, tenant.GetCell())
	return &cellshiftv1.GetRouteResponse{Route: tenant.GetRoute(), Cell: authority.GetRoutedAddress(cell.Value)}, err
}

// getRouteTimeout returns how long a request waits for the tenant's route, which is zero if it has one.
func getRouteTimeout(tenant authority.Tenant) time.Duration {
	switch {
	case tenant.GetRoutedCell() == "":
		return registrationTimeout
	case tenant.GetIsClaimPending():
		return confirmationTimeout
	default:
		return 0
	}
}

func (s routeService) WatchRoutes(ctx context.Context, request *cellshiftv1.WatchRoutesRequest, stream *connect.ServerStream[cellshiftv1.WatchRoutesResponse]) error {
	return s.hub.Stream(ctx, request.GetCursor(), stream.Send)
}

func (s routeService) RenewShares(ctx context.Context, request *cellshiftv1.RenewSharesRequest) (*cellshiftv1.RenewSharesResponse, error) {
	s.presence.RecordCall(presence.Identity{Role: cellshiftv1.ProcessRole_PROCESS_ROLE_ROUTER, Name: request.GetRouter()}, getCaller(ctx).version, request.GetIsFinal())
	return s.fleet.Inspector.RenewShares(request)
}

// readTenant is a linearizable read that accepts any spelling of the key. The record is empty for an unknown tenant.
func (c *controller) readTenant(ctx context.Context, text string) (authority.Tenant, error) {
	tenant, err := c.store.ReadTenant(ctx, domain.TenantKey(text))
	if err != nil || tenant.Tenant != nil {
		return tenant, err
	}
	return c.store.ReadTenant(ctx, c.fleet.Registrar.NormalizeKey(ctx, text))
}
