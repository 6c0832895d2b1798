package controller

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"time"

	authorityv1 "github.com/cellshift/cellshift/api/cellshift/authority/v1"
	cellshiftv1 "github.com/cellshift/cellshift/api/cellshift/v1"
	"github.com/cellshift/cellshift/internal/controller/authority"
)

// loginCheckTimeout exceeds the time after which a router reports a login as failed.
const loginCheckTimeout = 4 * time.Second

func (s routeService) ReportLogins(ctx context.Context, request *cellshiftv1.ReportLoginsRequest) (*cellshiftv1.ReportLoginsResponse, error) {
	if request.GetRouter() == "" {
		return nil, authority.NewError(authority.ErrInvalidArgument, "a login report needs the name of the router")
	}
	_, err := s.store.Routers.Update(ctx, request.GetRouter(), func(record *authorityv1.Router) error {
		record.Registered, record.Results = true, request.GetResults()
		return nil
	})
	return &cellshiftv1.ReportLoginsResponse{}, err
}

// CheckLogins unregisters a router that does not answer in time, so a dead router delays one check.
// A router that is alive registers again with its next report.
func (s workService) CheckLogins(ctx context.Context, request *cellshiftv1.CheckLoginsRequest) (*cellshiftv1.CheckLoginsResponse, error) {
	loginCheck := authority.NewID()
	tenant, err := s.updateJob(ctx, "check-logins", request.GetLease(), func(tenant authority.Tenant) error {
		if err := tenant.CheckLease(request.GetLease()); err != nil {
			return err
		}
		tenant.Job.LoginCheck = loginCheck
		return nil
	})
	if err := cmp.Or(err, s.store.Synchronize(ctx)); err != nil {
		return nil, err
	}
	results, silentRouters := s.waitForLoginResults(ctx, loginCheck)
	// Routers answer only the latest check, and a controller without a quorum receives no answer.
	for len(silentRouters) > 0 {
		if err := s.store.Synchronize(ctx); err != nil {
			return nil, err
		}
		current := s.store.GetTenant(tenant.Key)
		if current.GetJob().GetLoginCheck() == loginCheck {
			results, silentRouters = s.listLoginResults(loginCheck)
			break
		}
		if current.GetJob().GetLoginCheck() == "" || current.CheckLease(request.GetLease()) != nil {
			return nil, authority.NewError(authority.ErrTryLater, "a later login check of tenant %q has replaced this one", tenant.Key)
		}
		// The mover has also sent this request to another controller. An error here would cancel that transmission.
		loginCheck = current.GetJob().GetLoginCheck()
		results, silentRouters = s.waitForLoginResults(ctx, loginCheck)
	}
	for _, name := range silentRouters {
		slog.Warn("a router has not answered a login check, and no longer delays cutovers", "router", name, "tenant", tenant.Key)
		if err := s.store.Routers.Delete(ctx, name); err != nil {
			return nil, err
		}
	}
	return &cellshiftv1.CheckLoginsResponse{Failure: describeLoginFailure(results, tenant.GetJob().GetTarget())}, nil
}

// routerResults maps a router's name to its answer.
type routerResults map[string]*cellshiftv1.LoginResult

func (c *controller) waitForLoginResults(ctx context.Context, loginCheck string) (results routerResults, silentRouters []string) {
	deadline := time.Now().Add(loginCheckTimeout)
	for {
		changed := c.store.Routers.Changed.GetChannel()
		results, silentRouters = c.listLoginResults(loginCheck)
		if len(silentRouters) == 0 || time.Now().After(deadline) || !authority.Wait(ctx, changed, time.Until(deadline)) {
			return results, silentRouters
		}
	}
}

func (c *controller) listLoginResults(loginCheck string) (results routerResults, silentRouters []string) {
	results = routerResults{}
	for name, entry := range c.store.Routers.List() {
		answers := entry.Value.GetResults()
		index := slices.IndexFunc(answers, func(result *cellshiftv1.LoginResult) bool { return result.GetLoginCheck() == loginCheck })
		if index < 0 {
			silentRouters = append(silentRouters, name)
		} else {
			results[name] = answers[index]
		}
	}
	return results, silentRouters
}

// describeLoginFailure considers the routers that serve the tenant, or all routers if none does.
func describeLoginFailure(results routerResults, target string) string {
	isServed := slices.ContainsFunc(slices.Collect(maps.Values(results)), (*cellshiftv1.LoginResult).GetServesTenant)
	for _, name := range slices.Sorted(maps.Keys(results)) {
		if result := results[name]; result.GetError() != "" && result.GetServesTenant() == isServed {
			return fmt.Sprintf("router %s cannot log in to cell %s as role %s: %s", name, target, result.GetRole(), result.GetError())
		}
	}
	return ""
}
