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
)

// epochQueryInterval separates the queries to a cell that has not answered.
const epochQueryInterval = time.Second

var errUnconfirmedServer = errors.New("no controller has confirmed the server since its start")

// serverStart identifies the run of a server for which the routes have been checked.
type serverStart struct {
	mutex sync.Mutex
	// startTime is compared only for equality.
	startTime  string
	isStandby  bool
	admissions *admissionCache
}

// openCheckedBackend opens a backend. A server that has started or been promoted since the last one can have missed a move,
// which its guard finds only if the router knows of that move.
func (p *Pool) openCheckedBackend() (*Backend, error) {
	backend, err := p.logIn()
	if err != nil {
		return nil, err
	}
	if err := p.checkServerStart(backend); err != nil {
		_ = backend.Close() // The check's error is the cause.
		return nil, fmt.Errorf("check the start of %s: %w", p.target.host, err)
	}
	return backend, nil
}

func (p *Pool) checkServerStart(backend *Backend) error {
	rows, err := backend.Query("SELECT pg_catalog.date_part('epoch', pg_catalog.pg_postmaster_start_time())")
	if err != nil {
		return err
	}
	p.serverStart.mutex.Lock()
	defer p.serverStart.mutex.Unlock()
	if p.serverStart.startTime != rows[0][0] || p.serverStart.isStandby != backend.IsStandby {
		if err := p.checkRoutes(backend); err != nil {
			return err
		}
		p.serverStart.startTime, p.serverStart.isStandby, p.serverStart.admissions = rows[0][0], backend.IsStandby, &admissionCache{}
	}
	backend.admissions = p.serverStart.admissions
	return nil
}

// checkRoutes makes a router that is cut off from the controllers ask the other cells for later moves, and then checks a primary.
// A standby's reads wait for its primary, and so rest on the primary's check.
func (p *Pool) checkRoutes(backend *Backend) error {
	group := p.catalog.group
	var silentCells []domain.CellName
	if !group.routes.IsCurrent() {
		silentCells = group.findLaterEpochs(p.ctx, p.target, nil)
	}
	if !backend.IsStandby {
		if err := group.checkUnconfirmedPrimary(backend, silentCells); err != nil {
			return err
		}
	}
	if len(silentCells) > 0 {
		// A server that is restored with its memory counts as confirmed.
		go group.repeatEpochQueries(p.ctx, p.target, silentCells)
	}
	return nil
}

// checkUnconfirmedPrimary fails if no controller has confirmed the backend's server, and it may serve a tenant that has left.
// That can be any tenant, since a transaction can write rows of others than its own.
func (g *Group) checkUnconfirmedPrimary(backend *Backend, silentCells []domain.CellName) error {
	rows, err := backend.Query("SELECT cellshift.is_server_confirmed()")
	switch {
	case pg.HasCode(err, pgerrcode.UndefinedFunction, pgerrcode.InvalidSchemaName, pgerrcode.SerializationFailure):
		return nil // An earlier format version, or a restored dump, trusts no router.
	case err != nil || rows[0][0] == "t":
		return err
	case len(silentCells) > 0:
		return fmt.Errorf("%w, and cells %q, to which a tenant may have moved, do not answer", errUnconfirmedServer, silentCells)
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
	// EncodeTextArray cannot spell a newline.
	tenants = slices.DeleteFunc(candidates, func(tenant *routes.Tenant) bool { return strings.Contains(string(tenant.Key), "\n") })
	var keys, epochs []string
	for _, tenant := range tenants {
		keys, epochs = append(keys, string(tenant.Key)), append(epochs, strconv.FormatInt(int64(tenant.GetRoute().GetMinimumEpoch(g.Address.Name)), 10))
	}
	return tenants, fmt.Sprintf("%s, '{%s}'", EncodeTextArray(keys), strings.Join(epochs, ","))
}

// repeatEpochQueries asks cells until each has answered, or the routes are current again.
func (g *Group) repeatEpochQueries(ctx context.Context, template endpoint, cells []domain.CellName) {
	for len(cells) > 0 && pg.Sleep(ctx, epochQueryInterval) == nil && !g.routes.IsCurrent() {
		cells = g.findLaterEpochs(ctx, template, cells)
	}
}

// findLaterEpochs corrects the routes to the group's cell from cells, or from all others if that is nil, and returns those of which
// no server has answered. template has the login.
func (g *Group) findLaterEpochs(ctx context.Context, template endpoint, cells []domain.CellName) (silentCells []domain.CellName) {
	tenants, argumentsSQL := g.formatMinimumEpochs(g.routes.ListTenants(g.Address.Name))
	if len(tenants) == 0 {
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
				target.host, target.database = host, cell.Database
				if err := recordLaterEpochs(ctx, target, cell.Name, sql, tenants); err == nil {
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

func recordLaterEpochs(ctx context.Context, target endpoint, cell domain.CellName, sql string, tenants []*routes.Tenant) error {
	backend, err := openBackend(ctx, target)
	if err != nil {
		return err
	}
	defer func() { _ = backend.Close() }()
	rows, err := backend.Query(sql)
	if err != nil {
		return err
	}
	for _, row := range rows {
		position, _ := strconv.Atoi(row[0]) // Zero, the result of a failure, is rejected below.
		epoch, err := strconv.ParseInt(row[1], 10, 64)
		if err != nil || position < 1 || position > len(tenants) {
			return fmt.Errorf("cellshift.find_later_epochs returned %q, expected a position up to %d and an epoch", row, len(tenants))
		}
		tenants[position-1].RecordEpoch(cell, domain.Epoch(epoch), row[2] == "t")
	}
	return nil
}
