package router

import (
	"context"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/jackc/pgerrcode"

	"connectrpc.com/connect"

	cellshiftv1 "github.com/cellshift/cellshift/api/cellshift/v1"
	"github.com/cellshift/cellshift/internal/domain"
	"github.com/cellshift/cellshift/internal/pg"
	"github.com/cellshift/cellshift/internal/router/auth"
	"github.com/cellshift/cellshift/internal/router/routes"
)

const (
	loginReportInterval   = 10 * time.Second
	loginReportRetryDelay = 250 * time.Millisecond
	// sourceLoginDelay lets a login to the target succeed before one to the source is started.
	sourceLoginDelay = 500 * time.Millisecond
	// maxPresumedUserCount bounds the users file of which every role is checked for a tenant that has had no client.
	maxPresumedUserCount = 16
)

// loginChecker answers the controllers' login checks, which gate cutovers.
type loginChecker struct {
	router *Router
	name   string
	// finished receives each result once.
	finished chan *cellshiftv1.LoginResult
	// results has an entry for each current check. It is nil while the check runs.
	results map[string]*cellshiftv1.LoginResult
}

func newLoginChecker(r *Router, name string) *loginChecker {
	return &loginChecker{router: r, name: name, finished: make(chan *cellshiftv1.LoginResult)}
}

func (c *loginChecker) run(ctx context.Context) {
	var checks sync.WaitGroup
	defer checks.Wait()
	reportTimer := time.NewTimer(0)
	defer reportTimer.Stop()
	for {
		select {
		case <-ctx.Done():
			return
		case <-c.router.routes.WatchLoginChecks():
			c.startChecks(ctx, &checks)
		case result := <-c.finished:
			c.results[result.GetLoginCheck()] = result
			reportTimer.Reset(0)
		case <-reportTimer.C:
			c.startChecks(ctx, &checks)
			reportTimer.Reset(loginReportInterval)
			if err := c.reportResults(ctx); connect.CodeOf(err) == connect.CodePermissionDenied {
				slog.Warn("cutovers do not check this router's logins: set its CELLSHIFT_TOKEN to the controllers' CELLSHIFT_ROUTER_TOKEN", "error", err)
			} else if err != nil {
				slog.Debug("login results were not reported", "error", err)
				reportTimer.Reset(loginReportRetryDelay)
			}
		}
	}
}

// startChecks starts the new checks, and forgets the results of those that have ended.
func (c *loginChecker) startChecks(ctx context.Context, checks *sync.WaitGroup) {
	results := map[string]*cellshiftv1.LoginResult{}
	for _, check := range c.router.routes.ListLoginChecks() {
		result, isStarted := c.results[check.ID]
		results[check.ID] = result
		if !isStarted {
			checks.Go(func() {
				select {
				case c.finished <- c.runCheck(ctx, check):
				case <-ctx.Done():
				}
			})
		}
	}
	c.results = results
}

func (c *loginChecker) reportResults(ctx context.Context) error {
	request := &cellshiftv1.ReportLoginsRequest{Router: c.name}
	// The cache's order varies, and the controllers store only a report that differs from the last.
	for _, id := range slices.Sorted(maps.Keys(c.results)) {
		if result := c.results[id]; result != nil {
			request.Results = append(request.Results, result)
		}
	}
	_, err := c.router.client.Reports.ReportLogins(ctx, request)
	return err
}

func (c *loginChecker) runCheck(ctx context.Context, check routes.LoginCheck) *cellshiftv1.LoginResult {
	users := check.Tenant.ListUsers()
	result := &cellshiftv1.LoginResult{LoginCheck: check.ID, ServesTenant: len(users) > 0}
	if configured := c.router.config.Users.ListUsers(); len(users) == 0 && len(configured) <= maxPresumedUserCount {
		users = configured
	}
	failures := make([]error, len(users))
	var logins sync.WaitGroup
	for index, user := range users {
		logins.Go(func() { failures[index] = c.checkUser(ctx, check, user, result.GetServesTenant()) })
	}
	logins.Wait()
	if index := slices.IndexFunc(failures, func(err error) bool { return err != nil }); index >= 0 {
		result.Role, result.Error = users[index].Name, strings.ToValidUTF8(failures[index].Error(), "?")
	}
	return result
}

// checkUser fails if user can work on the source and cannot log in to the target. Otherwise a cutover takes nothing from its clients.
func (c *loginChecker) checkUser(ctx context.Context, check routes.LoginCheck, user *auth.User, hasUsedTenant bool) error {
	if err := pg.Sleep(ctx, c.router.pools.GetLoginDelay()); err != nil {
		return err
	}
	var targetError error
	finished := make(chan struct{})
	go func() {
		defer close(finished)
		targetError = c.logIn(ctx, check.Target, user)
	}()
	select {
	case <-finished:
		if targetError == nil {
			return nil
		}
	case <-time.After(sourceLoginDelay):
	}
	// A source without free connections is crowded, which is a reason to move, and not one to skip the check.
	sourceError := c.logIn(ctx, check.Source, user)
	<-finished
	if sourceError != nil && !pg.HasCode(sourceError, pgerrcode.TooManyConnections) && (!hasUsedTenant || !c.hasBackends(check.Source, user)) {
		return nil
	}
	return targetError
}

// hasBackends reports whether pooled connections serve user's clients, as they continue to after its password has expired.
func (c *loginChecker) hasBackends(cell domain.CellName, user *auth.User) bool {
	address := c.router.routes.GetCell(cell)
	return address != nil && c.router.pools.GetGroup(address, user).CountBackends() > 0
}

func (c *loginChecker) logIn(ctx context.Context, cell domain.CellName, user *auth.User) error {
	address := c.router.routes.GetCell(cell)
	if address == nil {
		return fmt.Errorf("the router has no address of cell %s", cell)
	}
	return c.router.pools.CheckLogin(ctx, address, user)
}
