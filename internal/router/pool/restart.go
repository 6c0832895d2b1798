package pool

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/jackc/pgerrcode"

	"github.com/cellshift/cellshift/internal/domain"
	"github.com/cellshift/cellshift/internal/pg"
	"github.com/cellshift/cellshift/internal/router/routes"
	"github.com/cellshift/cellshift/internal/util/sliceutil"
)

// epochQueryInterval separates the queries to a cell that has not answered.
const epochQueryInterval = time.Second

var errUnconfirmedServer = errors.New("no controller has confirmed the server since its start")

// serverStart identifies the run of a server for which the routes have been checked.
type serverStart struct {
	mutex sync.Mutex
	// startTime is compared only for equality.
	startTime        string
	isStandby        bool
	cachedOwnerships *ownershipCache
}

// openCheckedBackend opens a backend. A server that has started or been promoted since the last one can have missed a move,
// which its guard finds only if the router knows of that move.
func (c *connector) openCheckedBackend() (*Backend, error) {
	backend, err := c.logIn()
	if err != nil {
		return nil, err
	}
	if backend.hasEarlierSchema {
		_ = backend.Close() // It has no transaction.
		return nil, fmt.Errorf("no controller has upgraded the schema cellshift on %s yet: %w", c.target.host, ErrUnavailable)
	}
	if err := c.checkServerStart(backend); err != nil {
		_ = backend.Close() // The check's error is the cause.
		return nil, fmt.Errorf("check the start of %s: %w", c.target.host, err)
	}
	return backend, nil
}

func (c *connector) checkServerStart(backend *Backend) error {
	c.serverStart.mutex.Lock()
	defer c.serverStart.mutex.Unlock()
	if c.serverStart.startTime != backend.serverStartTime || c.serverStart.isStandby != backend.IsStandby {
		if err := c.checkRoutes(backend); err != nil {
			return err
		}
		c.serverStart.startTime, c.serverStart.isStandby, c.serverStart.cachedOwnerships = backend.serverStartTime, backend.IsStandby, &ownershipCache{}
	}
	backend.cachedOwnerships = c.serverStart.cachedOwnerships
	return nil
}

// checkRoutes makes a router that is cut off from the controllers ask the other cells for later moves, and then checks a primary.
// A standby's reads wait for its primary, and so rest on the primary's check.
func (c *connector) checkRoutes(backend *Backend) error {
	group := c.catalog.group
	var silentCells []domain.CellName
	var attempts *openAttempts
	if group.routes.IsCurrent() {
		attempts = newAnnouncedAttempts(group.routes.ListBufferingTenants())
	} else {
		attempts = newOpenAttempts(slices.Concat(group.routes.ListTenants(group.Address.Name), group.routes.ListBufferingTenants()))
		silentCells = group.findLaterEpochs(c.ctx, c.target, nil, attempts)
	}
	if !backend.IsStandby {
		if err := group.checkUnconfirmedPrimary(backend, silentCells, attempts); err != nil {
			return err
		}
	}
	if len(silentCells) > 0 {
		// A server that is restored with its memory counts as confirmed.
		go group.repeatEpochQueries(c.ctx, c.target, silentCells)
	}
	return nil
}

// checkUnconfirmedPrimary fails if no controller has confirmed the backend's server, and it may serve a tenant that has left.
// That can be any tenant, since a transaction can write rows of others than its own.
func (g *Group) checkUnconfirmedPrimary(backend *Backend, silentCells []domain.CellName, attempts *openAttempts) error {
	rows, err := backend.Query("SELECT cellshift.is_server_confirmed()")
	switch {
	case pg.HasCode(err, pgerrcode.UndefinedFunction, pgerrcode.InvalidSchemaName, pgerrcode.SerializationFailure):
		return nil // An earlier format version, or a restored dump, trusts no router.
	case err != nil || rows[0][0] == "t":
		return err
	case len(silentCells) > 0:
		return fmt.Errorf("%w, and cells %q, to which a tenant may have moved, do not answer", errUnconfirmedServer, silentCells)
	}
	if err := attempts.checkSeals(backend); err != nil {
		return err
	}
	tenants, argumentsSQL := g.formatMinimumEpochs(g.routes.ListMovedTenants())
	if len(tenants) == 0 {
		return nil
	}
	rows, err = backend.Query("SELECT cellshift.has_outdated_tenant(" + argumentsSQL + ")")
	if err == nil && rows[0][0] != "f" {
		return fmt.Errorf("%w, and it shows a tenant that has left", errUnconfirmedServer)
	}
	return err
}

// formatMinimumEpochs returns two arrays: the keys of tenants, and the least epochs at which the group's cell can own them.
func (g *Group) formatMinimumEpochs(candidates []*routes.Tenant) (tenants []*routes.Tenant, argumentsSQL string) {
	tenants, keysSQL := formatTenantKeys(candidates)
	var epochs []string
	for _, tenant := range tenants {
		epochs = append(epochs, strconv.FormatInt(int64(tenant.GetRoute().GetMinimumEpoch(g.Address.Name)), 10))
	}
	return tenants, fmt.Sprintf("%s, '{%s}'", keysSQL, strings.Join(epochs, ","))
}

// formatTenantKeys returns the array of the keys of tenants. It omits the candidates whose key has a newline, which EncodeTextArray cannot spell.
func formatTenantKeys(candidates []*routes.Tenant) (tenants []*routes.Tenant, keysSQL string) {
	tenants = slices.DeleteFunc(candidates, func(tenant *routes.Tenant) bool { return strings.Contains(string(tenant.Key), "\n") })
	return tenants, EncodeTextArray(sliceutil.Map(tenants, func(tenant *routes.Tenant) string { return string(tenant.Key) }))
}

// repeatEpochQueries asks cells until each has answered, or the routes are current again.
func (g *Group) repeatEpochQueries(ctx context.Context, template endpoint, cells []domain.CellName) {
	for len(cells) > 0 && pg.Sleep(ctx, epochQueryInterval) == nil && !g.routes.IsCurrent() {
		cells = g.findLaterEpochs(ctx, template, cells, newOpenAttempts(nil))
	}
}

// findLaterEpochs corrects the routes to the group's cell from cells, or from all others if that is nil, and returns those of which
// no server has answered. template has the login. It adds the cells' begun attempts to attempts.
func (g *Group) findLaterEpochs(ctx context.Context, template endpoint, cells []domain.CellName, attempts *openAttempts) (silentCells []domain.CellName) {
	tenants, argumentsSQL := g.formatMinimumEpochs(g.routes.ListTenants(g.Address.Name))
	if len(tenants) == 0 && len(attempts.tenants) == 0 {
		return nil
	}
	sql := "SELECT * FROM cellshift.find_later_epochs(" + argumentsSQL + ")"
	var queries sync.WaitGroup
	var answered sync.Map
	for _, cell := range g.routes.ListCells() {
		if cell.Name == g.Address.Name || cells != nil && !slices.Contains(cells, cell.Name) {
			continue
		}
		silentCells = append(silentCells, cell.Name)
		for _, host := range cell.Hosts {
			queries.Go(func() {
				target := template
				target.host, target.cell = host, cell
				if err := recordLaterEpochs(ctx, target, cell.Name, sql, tenants, attempts); err == nil {
					answered.Store(cell.Name, true)
				} else if cells == nil {
					slog.Warn("cannot compare the routes to a restarted server with another cell yet", "restarted", template.host, "cell", cell.Name, "error", err)
				}
			})
		}
	}
	queries.Wait()
	return slices.DeleteFunc(silentCells, func(cell domain.CellName) bool {
		_, hasAnswered := answered.Load(cell)
		return hasAnswered
	})
}

func recordLaterEpochs(ctx context.Context, target endpoint, cell domain.CellName, sql string, tenants []*routes.Tenant, attempts *openAttempts) error {
	backend, err := openBackend(ctx, target)
	if err != nil {
		return err
	}
	defer func() { _ = backend.Close() }()
	// In the other order, both queries could miss an activation between them.
	if err := attempts.readTarget(backend); err != nil {
		return err
	}
	rows, err := backend.Query(sql)
	if err != nil {
		return err
	}
	for _, row := range rows {
		index, epoch, err := parseTenantRow(row, len(tenants))
		if err != nil {
			return fmt.Errorf("cellshift.find_later_epochs: %w", err)
		}
		tenants[index].RecordEpoch(cell, domain.Epoch(epoch), row[2] == "t")
	}
	return nil
}

// parseTenantRow parses a row that starts with a position in an array of tenantCount keys, and a number.
func parseTenantRow(row []string, tenantCount int) (index int, number int64, err error) {
	position, _ := strconv.Atoi(row[0]) // Zero, the result of a failure, is rejected below.
	number, err = strconv.ParseInt(row[1], 10, 64)
	if err != nil || position < 1 || position > tenantCount {
		return 0, 0, fmt.Errorf("the row is %q, expected a position up to %d and a number", row, tenantCount)
	}
	return position - 1, number, nil
}
