package controller

import (
	"cmp"
	"context"
	"time"

	"connectrpc.com/connect"

	cellshiftv1 "github.com/cellshift/cellshift/api/cellshift/v1"
	"github.com/cellshift/cellshift/internal/controller/authority"
	"github.com/cellshift/cellshift/internal/domain"
)

// registrationTimeout covers the time until the coordinator finds a root row that was inserted directly.
const registrationTimeout = 1200 * time.Millisecond

type routeService struct{ *controller }

func (s routeService) GetRoute(ctx context.Context, request *cellshiftv1.GetRouteRequest) (*cellshiftv1.GetRouteResponse, error) {
	tenant, err := s.readTenant(ctx, request.GetTenant())
	if err != nil {
		return nil, err
	}
	for deadline := time.Now().Add(registrationTimeout); tenant.GetCell() == "" && time.Now().Before(deadline); {
		changed := s.store.Tenants.Changed.GetChannel()
		if s.store.GetTenant(tenant.Key).GetCell() == "" && authority.Wait(ctx, changed, time.Until(deadline)) {
			continue
		}
		if tenant, err = s.store.ReadTenant(ctx, tenant.Key); err != nil {
			return nil, err
		}
	}
	if err := cmp.Or(tenant.CheckRoute(), tenant.CheckUnique()); err != nil {
		return nil, err
	}
	cell, err := s.store.Cells.Read(ctx, tenant.GetCell())
	return &cellshiftv1.GetRouteResponse{Route: tenant.GetRoute(), Cell: cell.Value.GetAddress()}, err
}

func (s routeService) WatchRoutes(ctx context.Context, request *cellshiftv1.WatchRoutesRequest, stream *connect.ServerStream[cellshiftv1.WatchRoutesResponse]) error {
	return s.hub.Stream(ctx, request.GetCursor(), stream.Send)
}

// readTenant is a linearizable read that accepts any spelling of the key. The record is empty for an unknown tenant.
func (c *controller) readTenant(ctx context.Context, text string) (authority.Tenant, error) {
	tenant, err := c.store.ReadTenant(ctx, domain.TenantKey(text))
	if err != nil || tenant.Tenant != nil {
		return tenant, err
	}
	return c.store.ReadTenant(ctx, c.fleet.NormalizeKey(ctx, text))
}
