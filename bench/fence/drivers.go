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
	"golang.org/x/sync/errgroup"

	"github.com/cellshift/cellshift/bench/internal/harness"
	"github.com/cellshift/cellshift/internal/pg"
	"github.com/cellshift/cellshift/internal/sliceutil"
)

const (
	// seededIDOffset is added to a tenant's key to give the ID of its row in each table.
	seededIDOffset         = 1_000_000
	statementsPerRequest   = 4
	statementCacheCapacity = 4096
)

// traffic is one way in which an application server's connections send requests.
type traffic struct {
	name string
	mode pgx.QueryExecMode
	// changesTenant gives each request a Zipf-distributed tenant, unless the measured tenant is the moving one.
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
	if err := pg.Sleep(ctx, 10*time.Second); err != nil {
		return err
	}
	after, err := harness.ReadCPUTimes(pids...)
	for index, pid := range pids {
		fmt.Printf("%-26s %-22s %.3f cores\n", current.name+" no traffic", b.subjects[index].name, (after[pid]-before[pid])/time.Since(start).Seconds())
	}
	return err
}

// compareTraffic keeps each subject's connections open for all rounds.
func (b *benchmark) compareTraffic(ctx context.Context, current state, style traffic) error {
	clients := map[*subject][]*driverClient{}
	for _, s := range b.subjects {
		config, err := pgx.ParseConfig(string(s.getClientDSN(current)))
		if err != nil {
			return err
		}
		config.DefaultQueryExecMode, config.StatementCacheCapacity = style.mode, statementCacheCapacity
		for index := range b.clientCount {
			conn, err := pgx.ConnectConfig(ctx, config)
			if err != nil {
				return err
			}
			defer pg.Close(conn)
			random := rand.New(rand.NewPCG(1, uint64(index)))
			client := &driverClient{conn: conn, random: random, tables: rand.NewZipf(random, 1.1, 1, uint64(b.tableCount-1)), tenant: current.tenant}
			if style.changesTenant && current.tenant != movingTenant {
				client.tenants, client.namesTenant = rand.NewZipf(random, 1.1, 1, tenantsPerCell-movingTenant-1), s.cluster != nil
			}
			clients[s] = append(clients[s], client)
		}
	}
	for _, load := range b.workloads {
		err := b.compareSubjects(current.name+" "+style.name+" "+load.name, "µs", func(s *subject, _ int) (float64, error) {
			return b.measureRequests(ctx, s.getGroup(current).GetPrimary().GetProcess().GetPID(), clients[s], load)
		})
		if err != nil {
			return err
		}
	}
	return nil
}

func (b *benchmark) measureRequests(ctx context.Context, pid int, clients []*driverClient, load workload) (float64, error) {
	before, err := harness.ReadCPUTimes(pid)
	if err != nil {
		return 0, err
	}
	requestCount := b.transactionCount / len(clients)
	var tasks errgroup.Group
	for _, client := range clients {
		tasks.Go(func() (err error) {
			for index := 0; index < requestCount && err == nil; index++ {
				err = client.runRequest(ctx, load)
			}
			return err
		})
	}
	if err := tasks.Wait(); err != nil {
		return 0, err
	}
	after, err := harness.ReadCPUTimes(pid)
	return (after[pid] - before[pid]) * 1e6 / float64(requestCount*len(clients)), err
}

type driverClient struct {
	conn   *pgx.Conn
	random *rand.Rand
	tables *rand.Zipf
	// tenants is nil if the connection keeps its tenant.
	tenants     *rand.Zipf
	tenant      int
	namesTenant bool
}

// runRequest runs a transaction with two reads and two updates, or four reads, half of the time in a transaction.
func (c *driverClient) runRequest(ctx context.Context, load workload) error {
	if c.tenants != nil {
		c.tenant = movingTenant + 1 + int(c.tenants.Uint64())
	}
	writeWeight := load.writeWeight * len(writeScripts)
	isWrite := c.random.IntN(writeWeight+load.readWeight*len(readScripts)) < writeWeight
	if c.namesTenant {
		if _, err := c.conn.Exec(ctx, fmt.Sprintf("SET cellshift.tenant = '%d'", c.tenant)); err != nil {
			return err
		}
	}
	if isWrite || c.random.IntN(2) == 0 {
		return pgx.BeginFunc(ctx, c.conn, func(pgx.Tx) error { return c.runStatements(ctx, isWrite) })
	}
	return c.runStatements(ctx, false)
}

func (c *driverClient) runStatements(ctx context.Context, isWrite bool) error {
	// The order of the tables prevents deadlocks.
	tables := make([]uint64, statementsPerRequest)
	for index := range tables {
		tables[index] = c.tables.Uint64()
	}
	slices.Sort(tables[statementsPerRequest/2:])
	for index, table := range tables {
		sql := fmt.Sprintf("SELECT body FROM table_%d WHERE id = $1", table)
		if isWrite && index >= statementsPerRequest/2 {
			sql = fmt.Sprintf("UPDATE table_%d SET body = body WHERE id = $1 RETURNING body", table)
		}
		var body string
		if err := c.conn.QueryRow(ctx, sql, seededIDOffset+c.tenant).Scan(&body); err != nil {
			return err
		}
		if body != strconv.Itoa(c.tenant) {
			return fmt.Errorf("%s returned %q, expected %d", sql, body, c.tenant)
		}
	}
	return nil
}
