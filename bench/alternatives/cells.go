package main

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/jackc/pgx/v5"
	"golang.org/x/sync/errgroup"

	"github.com/cellshift/cellshift/internal/cell/changelog"
	"github.com/cellshift/cellshift/internal/cell/fence"
	"github.com/cellshift/cellshift/internal/cell/replorigin"
	"github.com/cellshift/cellshift/internal/data/transfer"
	"github.com/cellshift/cellshift/internal/data/verify"
	"github.com/cellshift/cellshift/internal/domain"
	"github.com/cellshift/cellshift/internal/local/freeport"
	"github.com/cellshift/cellshift/internal/local/postgres"
	"github.com/cellshift/cellshift/internal/pg"
	"github.com/cellshift/cellshift/internal/tenancy"
)

const (
	database    = "bench"
	streamCount = 8
)

var (
	lease          = fence.Lease{Tenant: "1", Epoch: 1, Generation: 1}
	serverSettings = postgres.Settings{"shared_buffers": "4GB", "wal_buffers": "512MB", "max_wal_size": "8GB", "min_wal_size": "8GB", "checkpoint_timeout": "30min"}
)

// endpoint is a server, with an administrator's session of its database.
type endpoint struct {
	*postgres.Group
	conn   *pgx.Conn
	schema *tenancy.Schema
}

type cells struct{ source, target *endpoint }

// useCells runs work on two new servers.
func useCells(ctx context.Context, directory string, work func(cells) error) (err error) {
	ports, err := freeport.Reserve(2)
	if err != nil {
		return err
	}
	defer ports.Release()
	pair := cells{&endpoint{}, &endpoint{}}
	for index, side := range []*endpoint{pair.source, pair.target} {
		side.Group, err = postgres.NewGroup(postgres.GroupOptions{Name: fmt.Sprint("cell-", index+1), Directory: directory, FirstPort: ports.First + index, Settings: serverSettings})
		if err != nil {
			return err
		}
		defer func() { err = errors.Join(err, side.Crash(context.WithoutCancel(ctx))) }()
	}
	if err := pair.forEach(func(side *endpoint) error { return side.Initialize(ctx) }); err != nil {
		return err
	}
	return work(pair)
}

func (cells cells) forEach(work func(*endpoint) error) error {
	var group errgroup.Group
	group.Go(func() error { return work(cells.source) })
	group.Go(func() error { return work(cells.target) })
	return group.Wait()
}

func (side *endpoint) getDSN() domain.DSN { return side.GetAdminDSN(database) }

// resetDatabase replaces the database with an empty one.
func (side *endpoint) resetDatabase(ctx context.Context) (err error) {
	if side.conn != nil {
		// Origins outlive their database, and the server has few.
		if err := errors.Join(side.waitForSessions(ctx), replorigin.DropIdleOrigins(ctx, side.conn)); err != nil {
			return err
		}
		pg.Close(side.conn)
		if err := side.DropDatabase(ctx, database); err != nil {
			return err
		}
	}
	err = side.CreateDatabase(ctx, database)
	if err == nil {
		side.conn, err = pg.Connect(ctx, side.getDSN())
	}
	if err != nil {
		return err
	}
	return executeSQL(ctx, side.conn, "SET search_path = public")
}

// executeSQL runs each statement in its own transaction.
func executeSQL(ctx context.Context, conn *pgx.Conn, statements ...string) error {
	for _, statement := range statements {
		if _, err := conn.Exec(ctx, statement); err != nil {
			return fmt.Errorf("run %.60q: %w", statement, err)
		}
	}
	return nil
}

// executeInParallel runs each list of statements in its own session.
func executeInParallel(ctx context.Context, dsn domain.DSN, lists [][]string) error {
	group, ctx := errgroup.WithContext(ctx)
	for _, statements := range lists {
		group.Go(func() error {
			conn, err := pgx.Connect(ctx, string(dsn))
			if err != nil {
				return err
			}
			defer pg.Close(conn)
			return executeSQL(ctx, conn, statements...)
		})
	}
	return group.Wait()
}

// installFences leaves every tenant active on the source, and the moving tenant importing on the target.
func (cells cells) installFences(ctx context.Context, tenancyFile []byte) error {
	config, err := tenancy.Parse(tenancyFile)
	if err != nil {
		return err
	}
	return cells.forEach(func(side *endpoint) (err error) {
		side.schema, err = tenancy.LoadSchema(ctx, side.conn, config)
		if err != nil {
			return err
		}
		if err := fence.Install(ctx, side.conn, side.schema, domain.CellName(side.GetPrimary().Name)); err != nil {
			return err
		}
		if side == cells.target {
			_, err := fence.BeginImport(ctx, side.conn, lease)
			return err
		}
		tenants, err := fence.ListUnexpectedRoots(ctx, side.conn, side.schema)
		var statuses []fence.Status
		for _, tenant := range tenants {
			statuses = append(statuses, fence.Status{Tenant: tenant, State: fence.StateActive, Epoch: lease.Epoch})
		}
		return errors.Join(err, fence.Register(ctx, side.conn, statuses))
	})
}

func (side *endpoint) newPool(ctx context.Context, setUp func(context.Context, *pgx.Conn) error) (*pg.Pool, error) {
	identity, err := pg.GetIdentity(ctx, side.conn)
	if err != nil {
		return nil, err
	}
	return pg.NewPool(side.getDSN(), identity, 4*streamCount, setUp)
}

// useApplier runs work with the product's applier, and closes its sessions.
func (cells cells) useApplier(ctx context.Context, work func(*transfer.Applier) error) (err error) {
	applier := &transfer.Applier{Catalog: transfer.NewCatalog(cells.source.schema, cells.target.schema, lease.Tenant), Lease: lease}
	applier.Source, err = cells.source.newPool(ctx, transfer.SetUpReadSession)
	if err != nil {
		return err
	}
	defer applier.Source.Close()
	applier.Target, err = cells.target.newPool(ctx, transfer.SetUpWriteSession)
	if err != nil {
		return err
	}
	defer applier.Target.Close()
	if err := applier.Prepare(ctx); err != nil {
		return err
	}
	return work(applier)
}

// keyClassifier divides a table's changed keys into those to apply and those to defer.
type keyClassifier func(context.Context, *transfer.Table, []changelog.Key) (applicable, deferred []changelog.Key, err error)

func applyAllKeys(_ context.Context, _ *transfer.Table, keys []changelog.Key) (applicable, deferred []changelog.Key, err error) {
	return keys, nil, nil
}

// applyBatch is the mover's round, for a schema without parent rules.
func applyBatch(ctx context.Context, applier *transfer.Applier, batch *changelog.Batch, classify keyClassifier) error {
	changed, applicable, deferred := map[*transfer.Table][]changelog.Key{}, map[*transfer.Table][]changelog.Key{}, changelog.Set{}
	for change := range batch.Changes {
		table := applier.Catalog.GetTable(change.TableOID)
		changed[table] = append(changed[table], change.Key)
	}
	for table, keys := range changed {
		keys, inFlight, err := classify(ctx, table, keys)
		if err != nil {
			return err
		}
		if len(keys) > 0 {
			applicable[table] = keys
		}
		for _, key := range inFlight {
			deferred.Add(changelog.Change{Kind: changelog.KindRow, TableOID: table.Source.OID, Key: key})
		}
	}
	if err := applier.ReplaceKeys(ctx, batch.Snapshot.ID, "", applicable); err != nil {
		return err
	}
	return batch.PrepareSettlement(deferred).Commit(ctx)
}

// compareTables fails unless the target equals the source under snapshot.
func compareTables(ctx context.Context, applier *transfer.Applier, snapshot pg.SnapshotID) error {
	pair := verify.Pair{Source: verify.View{Pool: applier.Source, Snapshot: snapshot}, Target: verify.View{Pool: applier.Target}}
	group, ctx := errgroup.WithContext(ctx)
	for _, table := range applier.Catalog.Owned {
		group.Go(func() error {
			areEqual, err := pair.CompareRanges(ctx, []transfer.TableRange{{Table: table}})
			if err == nil && !areEqual[0] {
				err = fmt.Errorf("table %s differs on the target", table.GetName())
			}
			return err
		})
	}
	return group.Wait()
}

// waitForSessions returns when the other sessions that the product's packages opened have exited.
func (side *endpoint) waitForSessions(ctx context.Context) error {
	for isBusy := true; isBusy; {
		err := side.conn.QueryRow(ctx, `SELECT EXISTS (SELECT FROM pg_stat_activity WHERE application_name = 'cellshift' AND pid <> pg_backend_pid())`).Scan(&isBusy)
		if err := errors.Join(err, pg.Sleep(ctx, 100*time.Millisecond)); err != nil {
			return err
		}
	}
	return nil
}
