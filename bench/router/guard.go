package main

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"strconv"
	"sync/atomic"
	"time"

	"github.com/jackc/pgx/v5"
	"golang.org/x/sync/errgroup"

	"github.com/cellshift/cellshift/bench/internal/harness"
	"github.com/cellshift/cellshift/internal/pg"
)

// This file is the prototype of a guard that runs only while a tenant moves. It is not in the
// router; journal/router-read-guard.md has the figures and the reasons.
//
// A connection registers for a tenant with a session-level shared advisory lock, and then checks that
// the tenant is not moving. Until it unlocks, it reads without the guard. A move first marks the
// tenant as moving and then revokes the registrations: a current router would unlock on the route
// event, and the sessions of one that is cut off are terminated. No clock is involved.
const (
	// The table stands for the tenant's state in cellshift.ownership.
	registrationSchemaSQL = "CREATE TABLE moving_tenants (id int PRIMARY KEY)"
	registerSQL           = "SELECT pg_advisory_lock_shared(1, 1)"
	isMovingSQL           = "SELECT EXISTS (SELECT FROM moving_tenants WHERE id = 1)"
	unregisterSQL         = "SELECT pg_advisory_unlock_shared(1, 1)"
	revokeSQL             = "SELECT count(pg_terminate_backend(pid)) FROM pg_locks WHERE locktype = 'advisory' AND classid = 1 AND objid = 1"

	guardSQL = "SELECT cellshift.check_owner($1, 0), pg_catalog.set_config('cellshift.tenant', $1, true)"
	readSQL  = "SELECT value FROM items WHERE org_id = 1 AND id = $1"
)

// guardClient reads on one connection.
type guardClient struct {
	conn         *pgx.Conn
	keys         *rand.Zipf
	isRegistered bool
}

func (c *guardClient) registerConnection(ctx context.Context) error {
	var isMoving bool
	// The check must follow the lock: a move that it misses then finds the lock.
	if _, err := c.conn.Exec(ctx, registerSQL); err != nil {
		return err
	}
	err := c.conn.QueryRow(ctx, isMovingSQL).Scan(&isMoving)
	c.isRegistered = !isMoving
	if err == nil && isMoving {
		_, err = c.conn.Exec(ctx, unregisterSQL)
	}
	return err
}

func (c *guardClient) readRow(ctx context.Context) error {
	var batch pgx.Batch
	if !c.isRegistered {
		batch.Queue(guardSQL, tenant)
	}
	id, value := c.keys.Uint64()+1, uint64(0)
	batch.Queue(readSQL, id).QueryRow(func(row pgx.Row) error { return row.Scan(&value) })
	if err := c.conn.SendBatch(ctx, &batch).Close(); err != nil {
		return err
	}
	if value != id*valueFactor {
		return fmt.Errorf("row %d has value %d", id, value)
	}
	return nil
}

func (b *benchmark) connectGuardClients(ctx context.Context, shouldRegister bool) (clients []*guardClient, err error) {
	for index := 0; index < b.clientCount && err == nil; index++ {
		client := &guardClient{keys: rand.NewZipf(rand.New(rand.NewPCG(rand.Uint64(), 0)), 1.1, 1, rowCount-1)}
		client.conn, err = pgx.Connect(ctx, string(b.cluster.GetAppDSN(1)))
		if err == nil {
			clients = append(clients, client)
			if shouldRegister {
				err = client.registerConnection(ctx)
			}
		}
	}
	return clients, err
}

func closeGuardClients(clients []*guardClient) {
	for _, client := range clients {
		pg.Close(client.conn)
	}
}

func (b *benchmark) compareGuards(ctx context.Context) error {
	if err := harness.ExecuteSQL(ctx, b.cluster.GetAppDSN(1), registrationSchemaSQL); err != nil {
		return err
	}
	var clients []*guardClient
	newTarget := func(name string, shouldRegister bool) target {
		return target{name, func(ctx context.Context) (_ int, _ func(time.Duration) (loadResult, error), err error) {
			closeGuardClients(clients)
			clients, err = b.connectGuardClients(ctx, shouldRegister)
			return 0, func(duration time.Duration) (loadResult, error) { return runGuardClients(ctx, clients, duration) }, err
		}}
	}
	err := b.compareTargets(ctx, []target{newTarget("guard on every round trip", false), newTarget("registration", true)})
	defer closeGuardClients(clients)
	if err != nil {
		return err
	}
	return b.measureRevocation(ctx, clients)
}

func runGuardClients(ctx context.Context, clients []*guardClient, duration time.Duration) (loadResult, error) {
	var group errgroup.Group
	var queryCount atomic.Int64
	deadline := time.Now().Add(duration)
	for _, client := range clients {
		group.Go(func() (err error) {
			for ; err == nil && time.Now().Before(deadline); queryCount.Add(1) {
				err = client.readRow(ctx)
			}
			return err
		})
	}
	err := group.Wait()
	count := float64(queryCount.Load())
	return loadResult{count, count / duration.Seconds()}, err
}

// measureRevocation starts a move that the registered clients never hear of, and checks that no unguarded read remains possible.
func (b *benchmark) measureRevocation(ctx context.Context, registered []*guardClient) error {
	admin, err := pg.Connect(ctx, b.cluster.GetAdminDSN(1))
	if err != nil {
		return err
	}
	defer pg.Close(admin)
	start := time.Now()
	_, err = admin.Exec(ctx, "INSERT INTO public.moving_tenants VALUES (1)")
	for holderCount := 1; err == nil && holderCount > 0; {
		err = admin.QueryRow(ctx, revokeSQL).Scan(&holderCount)
	}
	if err != nil {
		return err
	}
	elapsed := time.Since(start)
	late, err := b.connectGuardClients(ctx, true)
	defer closeGuardClients(late)
	if err != nil {
		return err
	}
	for index, client := range append(late, registered...) {
		if client.isRegistered && client.readRow(ctx) == nil {
			return errors.New("unguarded read after the revocation, by client " + strconv.Itoa(index))
		}
	}
	fmt.Printf("Revocation terminated %d sessions in %v; no unguarded read succeeded afterwards.\n", len(registered), elapsed.Round(time.Millisecond))
	return nil
}
