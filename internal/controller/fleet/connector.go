package fleet

import (
	"context"
	"errors"
	"fmt"
	"sync"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"golang.org/x/sync/errgroup"

	authorityv1 "github.com/cellshift/cellshift/api/cellshift/authority/v1"
	"github.com/cellshift/cellshift/internal/controller/authority"
	"github.com/cellshift/cellshift/internal/domain"
	"github.com/cellshift/cellshift/internal/pg"
)

// cellConcurrency bounds the cells on which one bulk operation works at a time.
const cellConcurrency = 8

// ErrUnreachable means that no host of a cell accepts connections as a primary.
var ErrUnreachable = errors.New("unreachable")

// Connector opens sessions on the registered cells, and maintains the role under which they log in.
type Connector struct {
	store   *authority.Store
	tenants *TenantIndex
	// standingSessions maps the name of a cell to its standingSession.
	standingSessions sync.Map
}

// session is an administrator's connection to the primary of a registered cell.
type session struct {
	*pgx.Conn
	name string
}

// GetReadyCell returns the mirrored record of a cell that can take part in a move.
func (c *Connector) GetReadyCell(name string) (*authorityv1.Cell, error) {
	record := c.store.Cells.Get(name)
	if record == nil {
		return nil, newCellNotFoundError(name)
	}
	if record.GetState() != authorityv1.CellState_CELL_STATE_READY {
		return nil, authority.NewError(authority.ErrInvalidState, "cell %s is being added or removed: finish `cellshift cell add` or `cellshift cell remove`", name)
	}
	return record, nil
}

// CheckAcceptsTenants fails unless the cell is ready and not draining.
func (c *Connector) CheckAcceptsTenants(name string) error {
	record, err := c.GetReadyCell(name)
	if record.GetDraining() {
		return authority.NewError(authority.ErrInvalidState, "cell %s is draining and accepts no tenants until `cellshift cell drain %[1]s --cancel`", name)
	}
	return err
}

func newCellNotFoundError(name string) error {
	return authority.NewError(authority.ErrNotFound, "cell %q is not registered: see `cellshift cell list`", name)
}

// IsUnreachable reports whether the coordinator's last connection to a cell has failed.
func (c *Connector) IsUnreachable(name string) bool {
	status := c.store.FleetStatus.Get().GetCells()[name]
	return status != nil && !status.GetReachable()
}

func (c *Connector) useCell(ctx context.Context, name string, work func(session) error) error {
	record := c.store.Cells.Get(name)
	if record == nil {
		return newCellNotFoundError(name)
	}
	s, err := c.openCellSession(ctx, name, GetSessionDSN(record))
	if pg.HasCode(err, pgerrcode.TooManyConnections) {
		return c.useStandingSession(ctx, name, err, work)
	} else if err != nil {
		return err
	}
	return runAndClose(s, work)
}

// useRecord is useCell for a record that may not be the stored one.
func useRecord(ctx context.Context, name string, record *authorityv1.Cell, work func(session) error) error {
	s, err := openSession(ctx, name, GetSessionDSN(record))
	if err != nil {
		return err
	}
	return runAndClose(s, func(s session) error {
		if err := checkNotOtherCell(ctx, s, record); err != nil {
			return err
		}
		return work(s)
	})
}

func runAndClose(s session, work func(session) error) error {
	defer pg.Close(s.Conn)
	if err := work(s); err != nil {
		return fmt.Errorf("cell %s: %w", s.name, err)
	}
	return nil
}

// useReadyCells runs work on every ready cell, and joins the errors.
func (c *Connector) useReadyCells(ctx context.Context, work func(session) error) error {
	var group errgroup.Group
	group.SetLimit(cellConcurrency)
	cells := c.listDSNs()
	failures := make(chan error, len(cells))
	for name := range cells {
		group.Go(func() error {
			failures <- c.useCell(ctx, string(name), work)
			return nil
		})
	}
	err := group.Wait()
	for range cells {
		err = errors.Join(err, <-failures)
	}
	return err
}

// listDSNs returns the DSN of every ready cell.
func (c *Connector) listDSNs() map[domain.CellName]domain.DSN {
	cells := map[domain.CellName]domain.DSN{}
	for name, entry := range c.store.Cells.List() {
		if entry.Value.GetState() == authorityv1.CellState_CELL_STATE_READY {
			cells[domain.CellName(name)] = GetSessionDSN(entry.Value)
		}
	}
	return cells
}

// openSession tries all hosts of dsn at once, so that a deposed primary that hangs does not delay it.
func openSession(ctx context.Context, name string, dsn domain.DSN, adjustments ...func(*pgconn.Config)) (session, error) {
	config, err := pg.ParseConfig(dsn)
	if err != nil {
		return session{}, authority.NewError(authority.ErrInvalidArgument, "cell %s: %w", name, err)
	}
	for _, adjust := range adjustments {
		adjust(&config.Config)
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	_, hostConfigs := pg.SplitHosts(config)
	connections, failures := make(chan *pgx.Conn), make(chan error, len(hostConfigs))
	for _, hostConfig := range hostConfigs {
		go func() {
			conn, err := pg.ConnectConfig(ctx, hostConfig)
			if err != nil {
				failures <- err
				return
			}
			select {
			case connections <- conn:
			case <-ctx.Done():
				pg.Close(conn)
				failures <- ctx.Err()
			}
		}()
	}
	for range hostConfigs {
		select {
		case conn := <-connections:
			return session{Conn: conn, name: name}, nil
		case failure := <-failures:
			err = errors.Join(err, failure)
		}
	}
	return session{}, fmt.Errorf("cell %s is %w: %w", name, ErrUnreachable, err)
}

// forEach runs work concurrently on every element, and returns the first error.
func forEach[Element any](ctx context.Context, elements []Element, work func(context.Context, Element) error) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(authority.WriteConcurrency)
	for _, element := range elements {
		group.Go(func() error {
			if err := ctx.Err(); err != nil {
				return err
			}
			return work(ctx, element)
		})
	}
	return group.Wait()
}
