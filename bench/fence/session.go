package main

import (
	"context"
	"fmt"
	"strings"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/cellshift/cellshift/internal/local"
	"github.com/cellshift/cellshift/internal/pg"
)

// chainLength is the number of tables in each parent chain of the session scenario. The first has a tenant column.
const chainLength = 4

// sessionUsage is what a session holds after it has written every table.
type sessionUsage struct{ megabytes, residentMegabytes, planCount, firstPassMilliseconds float64 }

func (b *benchmark) defineWideDataset() dataset {
	var statements, rules strings.Builder
	for index := range b.tableCount {
		parent := "orgs"
		if index%chainLength == 0 {
			fmt.Fprintf(&rules, "  public.table_%d: {column: parent_id}\n", index)
		} else {
			parent = fmt.Sprint("table_", index-1)
			fmt.Fprintf(&rules, "  public.table_%d: {parent: {column: parent_id, table: public.%s}}\n", index, parent)
		}
		fmt.Fprintf(&statements, "CREATE TABLE table_%d (id bigint PRIMARY KEY, parent_id bigint NOT NULL REFERENCES %s, body text); CREATE INDEX ON table_%[1]d (parent_id);", index, parent)
	}
	return dataset{"root: {table: public.orgs, key: id}\ntables:\n" + rules.String(), func(firstTenant int) string {
		return fmt.Sprintf("CREATE TABLE orgs (id bigint PRIMARY KEY); INSERT INTO orgs SELECT generate_series(%d, %[1]d + %d - 1); %s", firstTenant, tenantsPerCell, &statements)
	}}
}

// compareSessions reports the memory and the cached plans of a backend that has written every table.
func (b *benchmark) compareSessions(ctx context.Context) error {
	if err := b.startSubjects(ctx, b.defineWideDataset()); err != nil {
		return err
	}
	for _, current := range b.states {
		if err := b.enterState(ctx, current); err != nil {
			return err
		}
		for _, mode := range []pgx.QueryExecMode{pgx.QueryExecModeSimpleProtocol, pgx.QueryExecModeCacheStatement} {
			for _, s := range b.subjects {
				usage, err := b.measureSession(ctx, s, current, mode)
				if err != nil {
					return fmt.Errorf("%s: %w", s.name, err)
				}
				fmt.Printf("%-10s %-16s %-22s %6.1f MB allocated %6.1f MB resident %6.0f plans, first pass %5.0f ms\n",
					current.name, mode, s.name, usage.megabytes, usage.residentMegabytes, usage.planCount, usage.firstPassMilliseconds)
			}
		}
	}
	return nil
}

// measureSession inserts, updates and deletes a row of each table, often enough for generic plans.
func (b *benchmark) measureSession(ctx context.Context, s *subject, current state, mode pgx.QueryExecMode) (usage sessionUsage, err error) {
	const passCount = 8
	conn, err := pgx.Connect(ctx, fmt.Sprintf("%s&statement_cache_capacity=%d", string(s.getGroup(current).GetAdminDSN(local.Database)), 3*b.tableCount))
	if err != nil {
		return usage, err
	}
	defer pg.Close(conn)
	var writes, deletes []string
	for index := range b.tableCount {
		writes = append(writes, fmt.Sprintf("INSERT INTO table_%d VALUES ($1, $1)", index), fmt.Sprintf("UPDATE table_%d SET body = 'text' WHERE id = $1", index))
		deletes = append(deletes, fmt.Sprintf("DELETE FROM table_%d WHERE id = $1", b.tableCount-1-index))
	}
	for pass := range passCount {
		start := time.Now()
		for _, statement := range append(writes, deletes...) {
			if _, err := conn.Exec(ctx, statement, mode, current.tenant); err != nil {
				return usage, err
			}
		}
		if pass == 0 {
			usage.firstPassMilliseconds = 1000 * time.Since(start).Seconds()
		}
	}
	// A context's last block can be largely untouched. The excluded contexts hold the second query's result.
	err = conn.QueryRow(ctx, `SELECT substring(pg_read_file('/proc/self/status') FROM 'RssAnon:\s*(\d+)')::float8 * 1024 / 1e6`, pgx.QueryExecModeExec).Scan(&usage.residentMegabytes)
	if err == nil {
		err = conn.QueryRow(ctx, `SELECT sum(total_bytes) / 1e6, count(*) FILTER (WHERE name = 'CachedPlanSource')
			FROM pg_backend_memory_contexts WHERE name NOT IN ('ExprContext', 'tuplestore tuples')`, pgx.QueryExecModeExec).Scan(&usage.megabytes, &usage.planCount)
	}
	return usage, err
}
