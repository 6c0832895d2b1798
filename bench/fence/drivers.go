package main

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/cellshift/cellshift/bench/internal/harness"
	"github.com/cellshift/cellshift/internal/pg"
	"github.com/cellshift/cellshift/internal/util/sliceutil"
)

const (
	// seededIDOffset is added to a tenant's key to give the ID of its row in each table.
	seededIDOffset         = 1_000_000
	statementsPerRequest   = 4
	statementCacheCapacity = 4096
)

// traffic is one way in which an application server's connections send requests.
type traffic struct {
	name          string
	mode          pgx.QueryExecMode
	changesTenant bool
}

var traffics = []traffic{
	{"prepared", pgx.QueryExecModeCacheStatement, true},
	{"unprepared", pgx.QueryExecModeExec, true},
	{"simple", pgx.QueryExecModeSimpleProtocol, true},
	{"prepared-one-tenant", pgx.QueryExecModeCacheStatement, false},
	{"simple-one-tenant", pgx.QueryExecModeSimpleProtocol, false},
}

func (t traffic) getName() string { return t.name }

// defineSeededWideDataset gives each tenant one row in every table, whose body is the tenant's key.
func (b *benchmark) defineSeededWideDataset() dataset {
	empty := b.defineWideDataset()
	var inserts strings.Builder
	for index := range b.tableCount {
		fmt.Fprintf(&inserts, "INSERT INTO table_%d SELECT id + %d, id + %d, id FROM orgs;", index, seededIDOffset, min(1, index%chainLength)*seededIDOffset)
	}
	return dataset{empty.tenancyFile, func(firstTenant int) string { return empty.formatSQL(firstTenant) + inserts.String() }}
}

// compareDrivers measures the primary's CPU time per request. The unfenced server gets no statement that names a tenant.
func (b *benchmark) compareDrivers(ctx context.Context) error {
	return b.measureStates(ctx, b.defineSeededWideDataset(), func(current state) error {
		err := b.reportIdleCPUTimes(ctx, current)
		for index := 0; index < len(b.traffics) && err == nil; index++ {
			err = b.compareTraffic(ctx, current, b.traffics[index])
		}
		return err
	})
}

// reportIdleCPUTimes prints what the primaries use without traffic, mostly for the controllers' checks. The times per request include it.
func (b *benchmark) reportIdleCPUTimes(ctx context.Context, current state) error {
	pids := sliceutil.Map(b.subjects, func(s *subject) int { return s.getGroup(current).GetPrimary().GetProcess().GetPID() })
	before, err := harness.ReadCPUTimes(pids...)
	if err != nil {
		return err
	}
	start := time.Now()
	if err := pg.Sleep(ctx, 4*time.Second); err != nil {
		return err
	}
	after, err := harness.ReadCPUTimes(pids...)
	for index, pid := range pids {
		fmt.Printf("%-26s %-22s %.3f cores\n", current.name+" no traffic", b.subjects[index].name, (after[pid]-before[pid])/time.Since(start).Seconds())
	}
	return err
}

func (b *benchmark) compareTraffic(ctx context.Context, current state, style traffic) error {
	return b.compareClients(ctx, current, style.name, style.changesTenant, func(s *subject, index int) (client, error) {
		config, err := pgx.ParseConfig(string(s.getClientDSN(current)))
		if err != nil {
			return nil, err
		}
		config.DefaultQueryExecMode, config.StatementCacheCapacity = style.mode, statementCacheCapacity
		conn, err := pgx.ConnectConfig(ctx, config)
		random := rand.New(rand.NewPCG(1, uint64(index)))
		return &driverClient{conn: conn, random: random, tables: rand.NewZipf(random, 1.1, 1, uint64(b.tableCount-1))}, err
	})
}

type driverClient struct {
	conn   *pgx.Conn
	random *rand.Rand
	tables *rand.Zipf
}

func (c *driverClient) closeConnection() { pg.Close(c.conn) }

func (c *driverClient) runRequests(ctx context.Context, requests []request) error {
	for _, current := range requests {
		if err := c.runRequest(ctx, current); err != nil {
			return err
		}
	}
	return nil
}

// runRequest runs a transaction with two reads and two updates, or four reads, half of the time in a transaction.
func (c *driverClient) runRequest(ctx context.Context, current request) error {
	if current.namesTenant {
		if _, err := c.conn.Exec(ctx, fmt.Sprintf("SET cellshift.tenant = '%d'", current.tenant)); err != nil {
			return err
		}
	}
	if current.isWrite || c.random.IntN(2) == 0 {
		return pgx.BeginFunc(ctx, c.conn, func(pgx.Tx) error { return c.runStatements(ctx, current) })
	}
	return c.runStatements(ctx, current)
}

func (c *driverClient) runStatements(ctx context.Context, current request) error {
	// The order of the tables prevents deadlocks.
	tables := make([]uint64, statementsPerRequest)
	for index := range tables {
		tables[index] = c.tables.Uint64()
	}
	slices.Sort(tables[statementsPerRequest/2:])
	for index, table := range tables {
		sql := fmt.Sprintf("SELECT body FROM table_%d WHERE id = $1", table)
		if current.isWrite && index >= statementsPerRequest/2 {
			sql = fmt.Sprintf("UPDATE table_%d SET body = body WHERE id = $1 RETURNING body", table)
		}
		var body string
		if err := c.conn.QueryRow(ctx, sql, seededIDOffset+current.tenant).Scan(&body); err != nil {
			return err
		}
		if body != strconv.Itoa(current.tenant) {
			return fmt.Errorf("%s returned %q, expected %d", sql, body, current.tenant)
		}
	}
	return nil
}
