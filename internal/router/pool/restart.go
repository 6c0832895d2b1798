package pool

import (
	"context"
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

// checkRoutes makes a router that is cut off from the controllers ask the other cells for later moves. It fails if one is silent,
// unless a controller has confirmed the server. A standby's reads wait for its primary, and so rest on the primary's check.
func (p *Pool) checkRoutes(backend *Backend) error {
	group := p.catalog.group
	if group.routes.IsCurrent() {
		return nil
	}
	silentCells := group.findLaterEpochs(p.ctx, p.target, nil)
	if len(silentCells) == 0 {
		return nil
	}
	if !backend.IsStandby {
		// A schema of format version 4 lacks the function, and refuses by its own rules.
		rows, err := backend.Query("SELECT cellshift.is_server_confirmed()")
		if err != nil && !pg.HasCode(err, pgerrcode.UndefinedFunction) {
			return err
		}
		if err == nil && rows[0][0] != "t" {
			return fmt.Errorf("no controller has confirmed the server since its start, and cells %q, to which a tenant may have moved, do not answer", silentCells)
		}
	}
	// A server that is restored with its memory counts as confirmed.
	go group.repeatEpochQueries(p.ctx, p.target, silentCells)
	return nil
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
	// EncodeTextArray cannot spell a newline.
	tenants := slices.DeleteFunc(g.routes.ListTenants(g.Address.Name), func(tenant *routes.Tenant) bool { return strings.Contains(string(tenant.Key), "\n") })
	if len(tenants) == 0 {
		return nil
	}
	var keys, epochs []string
	for _, tenant := range tenants {
		keys, epochs = append(keys, string(tenant.Key)), append(epochs, strconv.FormatInt(int64(tenant.GetRoute().GetMinimumEpoch(g.Address.Name)), 10))
	}
	sql := fmt.Sprintf("SELECT * FROM cellshift.find_later_epochs(%s, '{%s}')", EncodeTextArray(keys), strings.Join(epochs, ","))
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
