package main

import (
	"context"
	"fmt"
	"strings"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/cellshift/cellshift/internal/domain"
	"github.com/cellshift/cellshift/internal/fence"
	"github.com/cellshift/cellshift/internal/local/postgres"
	"github.com/cellshift/cellshift/internal/pg"
)

const tablesPerKind = 40

// tableKind is a combination of a rule and the presence of children.
type tableKind struct {
	name                   string
	hasParent, hasChildren bool
}

var tableKinds = []tableKind{{"column_leaf", false, false}, {"column_inner", false, true}, {"parent_leaf", true, false}, {"parent_inner", true, true}}

// defineTables returns the statements and the tenancy rules of tablesPerKind tables of each kind.
func defineTables() (statements []string, rules string) {
	defineTable := func(name, parent string) {
		reference, rule := "", "column: owner"
		if parent != "" {
			reference, rule = "REFERENCES "+parent, "parent: {column: owner, table: "+parent+"}"
		}
		statements = append(statements, fmt.Sprintf("CREATE TABLE %s (id int PRIMARY KEY, owner int %s, balance int)", name, reference))
		rules += fmt.Sprintf("\n  %s: {%s}", name, rule)
	}
	defineTable("public.projects", "")
	statements = append(statements, "INSERT INTO projects SELECT id, id FROM generate_series(1, 9000) AS id; ANALYZE projects")
	for _, kind := range tableKinds {
		for index := range tablesPerKind {
			name, parent := fmt.Sprintf("public.%s_%d", kind.name, index), ""
			if kind.hasParent {
				parent = "public.projects"
			}
			defineTable(name, parent)
			if kind.hasChildren {
				defineTable(name+"_child", name)
			}
		}
	}
	return statements, rules
}

// measurePlans reports what a session pays for each table that it writes: cached plans, and the first write's latency.
func measurePlans(ctx context.Context, group *postgres.Group, foreignTenantCount int) error {
	statements, rules := defineTables()
	conn, err := createDatabase(ctx, group, "plans", statements...)
	if err != nil {
		return err
	}
	defer pg.Close(conn)
	active, exporting := 1, getFirstTenant(len(variants)-1)
	for _, phase := range []struct {
		name    string
		tenant  int
		prepare func() error
	}{
		{"unfenced", active, nil},
		{"active", active, func() error { return installFence(ctx, conn, rules, foreignTenantCount) }},
		{"exporting", exporting, nil},
		{"active, import", active, func() error { _, err := fence.BeginImport(ctx, conn, getLease(-1)); return err }},
		{"exporting, import", exporting, nil},
	} {
		if phase.prepare != nil {
			if err := phase.prepare(); err != nil {
				return err
			}
		}
		for _, kind := range tableKinds {
			fmt.Printf("%-18s %-13s", phase.name, kind.name)
			if err := measureSession(ctx, group.GetAdminDSN("plans"), kind, phase.tenant); err != nil {
				return err
			}
		}
	}
	return nil
}

// measureSession inserts, updates and deletes a row of tenant in each table of kind, in a new session.
func measureSession(ctx context.Context, dsn domain.DSN, kind tableKind, tenant int) error {
	conn, err := pgx.Connect(ctx, string(dsn))
	if err != nil {
		return err
	}
	defer pg.Close(conn)
	if _, err := conn.Exec(ctx, "SET synchronous_commit = off"); err != nil {
		return err
	}
	const passCount = 10
	var latencies, planCounts []float64
	for index := range passCount * tablesPerKind {
		table := fmt.Sprintf("%s_%d", kind.name, index%tablesPerKind)
		start := time.Now()
		if _, err := conn.Exec(ctx, fmt.Sprintf("INSERT INTO %s VALUES (%d, %d)", table, index, tenant)); err != nil {
			return err
		}
		latencies = append(latencies, float64(time.Since(start).Microseconds()))
		if _, err := conn.Exec(ctx, strings.ReplaceAll("UPDATE NAME SET balance = 1; DELETE FROM NAME", "NAME", table)); err != nil {
			return err
		}
		if index == 0 || index == tablesPerKind-1 {
			var count float64
			if err := conn.QueryRow(ctx, "SELECT count(*) FROM pg_backend_memory_contexts WHERE name = 'CachedPlanSource'").Scan(&count); err != nil {
				return err
			}
			planCounts = append(planCounts, count)
		}
	}
	fmt.Printf(" plans: %3.0f for the first table, %4.1f per further table; insert: %5.0f µs first in the session, %4.0f first in a table, %4.0f later\n",
		planCounts[0], (planCounts[1]-planCounts[0])/(tablesPerKind-1), latencies[0], getMedian(latencies[1:tablesPerKind]), getMedian(latencies[7*tablesPerKind:]))
	return nil
}
