package main

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"

	"github.com/cellshift/cellshift/internal/fence"
	"github.com/cellshift/cellshift/internal/local/postgres"
	"github.com/cellshift/cellshift/internal/pg"
)

// variablesScript draws a skewed account: about 60% of the draws are among 10% of the accounts.
const variablesScript = `
\set aid permute(random_exponential(1, 200000, 9), 200000, 1)
\set bid :aid % 100 + FIRST_TENANT
\set tid :aid % 1000 + 1
\set delta random(-5000, 5000)
`

var workloads = []struct{ name, script string }{
	{"tpcb", `BEGIN;
UPDATE SCHEMA.accounts SET balance = balance + :delta WHERE aid = :aid;
SELECT balance FROM SCHEMA.accounts WHERE aid = :aid;
UPDATE SCHEMA.tellers SET balance = balance + :delta WHERE tid = :tid;
UPDATE SCHEMA.branches SET balance = balance + :delta WHERE bid = :bid;
INSERT INTO SCHEMA.history VALUES (:tid, :bid, :aid, :delta, CURRENT_TIMESTAMP);
END;`},
	{"update", "UPDATE SCHEMA.accounts SET filler = :delta WHERE aid = :aid;"},
	{"insert", "INSERT INTO SCHEMA.accounts VALUES (nextval('SCHEMA.account_ids'), :bid);"},
	{"child-update", "UPDATE SCHEMA.cards SET balance = balance + :delta WHERE cid = :aid;"},
	{"both-rules", `BEGIN;
UPDATE SCHEMA.accounts SET filler = :delta WHERE aid = :aid;
UPDATE SCHEMA.cards SET balance = balance + :delta WHERE cid = :aid;
END;`},
	{"guarded-read", `\startpipeline
SELECT GUARD(:bid);
SELECT balance FROM SCHEMA.accounts WHERE aid = :aid;
\endpipeline`},
}

func measureThroughput(ctx context.Context, group *postgres.Group, options options) error {
	pattern, err := regexp.Compile(options.workloadPattern)
	if err != nil {
		return fmt.Errorf("-workloads: %w", err)
	}
	conn, err := createDatabase(ctx, group, database)
	if err != nil {
		return err
	}
	defer pg.Close(conn)
	if err := installFence(ctx, conn, "", options.foreignTenantCount); err != nil {
		return err
	}
	if options.hasImport {
		if _, err := fence.BeginImport(ctx, conn, getLease(-1)); err != nil {
			return err
		}
	}
	for _, workload := range workloads {
		if pattern.MatchString(workload.name) {
			if err := measureWorkload(ctx, pgbench{group, options}, workload.name, workload.script); err != nil {
				return fmt.Errorf("workload %s: %w", workload.name, err)
			}
		}
	}
	for _, variant := range variants {
		var isBalanced bool
		err := conn.QueryRow(ctx, fmt.Sprintf(`SELECT coalesce(sum(delta), 0) = ALL (SELECT sum(balance) FROM %[1]s.accounts
			UNION SELECT sum(balance) FROM %[1]s.tellers UNION SELECT sum(balance) FROM %[1]s.branches) FROM %[1]s.history`, variant)).Scan(&isBalanced)
		if err != nil {
			return err
		}
		if !isBalanced {
			return fmt.Errorf("the balances in schema %s differ from its history", variant)
		}
	}
	return nil
}

// writeScripts returns the path of one script per variant.
func writeScripts(directory, script string) ([]string, error) {
	paths := make([]string, len(variants))
	for index, variant := range variants {
		guard := "cellshift.check_owner"
		if variant == "unfenced" || variant == "empty" {
			guard = "pg_catalog.length" // A baseline sends as many statements.
		}
		text := strings.NewReplacer("SCHEMA", variant, "FIRST_TENANT", fmt.Sprint(getFirstTenant(index)), "GUARD", guard).Replace(variablesScript + script + "\n")
		paths[index] = filepath.Join(directory, variant+".pgbench")
		if err := os.WriteFile(paths[index], []byte(text), 0o600); err != nil {
			return nil, err
		}
	}
	return paths, nil
}

// measureWorkload runs each variant alone for its throughput, and then all of them mixed in one
// run for their latencies. Other load on the machine affects the mixed variants equally.
func measureWorkload(ctx context.Context, runner pgbench, name, script string) error {
	paths, err := writeScripts(runner.group.GetPrimary().Directory, script)
	if err != nil {
		return err
	}
	var rates, latencies [][]float64
	for round := range runner.options.roundCount {
		roundRates := make([]float64, len(variants))
		for offset := 0; offset < len(variants) && !runner.options.isLatencyOnly; offset++ {
			index := (round + offset) % len(variants) // Each round starts with another variant.
			if roundRates[index], err = runner.measureRate(ctx, paths[index]); err != nil {
				return err
			}
		}
		roundLatencies, err := runner.measureLatencies(ctx, paths)
		if err != nil {
			return err
		}
		rates, latencies = append(rates, roundRates), append(latencies, roundLatencies)
	}
	if !runner.options.isLatencyOnly {
		printRounds(name, "tps alone", rates)
	}
	printRounds(name, "µs mixed", latencies)
	return nil
}

// printRounds compares each variant with the baseline of the same round.
func printRounds(name, unit string, rounds [][]float64) {
	for index, variant := range variants {
		var values, changes []float64
		for _, round := range rounds {
			values, changes = append(values, round[index]), append(changes, 100*(round[index]/round[0]-1))
		}
		fmt.Printf("%-13s %-10s %7.0f %-9s %+6.1f%% (%+.1f%% to %+.1f%%)  runs %.0f\n",
			name, variant, getMedian(values), unit, getMedian(changes), slices.Min(changes), slices.Max(changes), values)
	}
}

func getMedian(values []float64) float64 {
	return slices.Sorted(slices.Values(values))[len(values)/2]
}
