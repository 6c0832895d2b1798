package main

import (
	"context"
	"errors"
	"fmt"

	"github.com/jackc/pgx/v5"

	"github.com/cellshift/cellshift/bench/internal/harness"
	"github.com/cellshift/cellshift/internal/domain"
	"github.com/cellshift/cellshift/internal/local"
	"github.com/cellshift/cellshift/internal/local/process"
	"github.com/cellshift/cellshift/internal/pg"
)

func formatApplicationSQL(firstTenant int) string {
	return fmt.Sprintf(applicationSQL, firstTenant, tenantsPerCell)
}

// measureStates starts the subjects on separate cores, and calls measure in each selected state.
func (b *benchmark) measureStates(ctx context.Context, data dataset, measure func(current state) error) error {
	if err := b.startSubjects(ctx, data); err != nil {
		return err
	}
	if err := b.separateCores(ctx); err != nil {
		return err
	}
	for _, current := range b.states {
		if err := b.enterState(ctx, current); err != nil {
			return err
		}
		if err := measure(current); err != nil {
			return err
		}
	}
	return nil
}

// compareCPUTimes gives every subject the same transactions, so that their tables grow equally.
func (b *benchmark) compareCPUTimes(ctx context.Context) error {
	return b.measureStates(ctx, dataset{applicationFile, formatApplicationSQL}, func(current state) error {
		for _, load := range b.workloads {
			scriptArguments, err := load.saveScripts(b.directory)
			if err != nil {
				return err
			}
			err = b.compareSubjects(current.name+" "+load.name, "µs", func(s *subject, round int) (float64, error) {
				return b.measureCPUTime(ctx, s, current, round, scriptArguments)
			})
			if err != nil {
				return err
			}
		}
		for _, s := range b.subjects {
			if err := checkCondition(ctx, s.getGroup(current).GetAdminDSN(local.Database), consistencySQL, current.tenant); err != nil {
				return fmt.Errorf("%s: compare comments with comment_count: %w", s.name, err)
			}
		}
		return nil
	})
}

// measureCPUTime returns the microseconds that the postmaster and its children use per transaction.
func (b *benchmark) measureCPUTime(ctx context.Context, s *subject, current state, round int, scriptArguments []string) (float64, error) {
	primary, transactionsPerClient := s.getGroup(current).GetPrimary(), b.transactionCount/b.clientCount
	if round == warmUpRound {
		transactionsPerClient /= 4
	}
	pid := primary.GetProcess().GetPID()
	before, err := harness.ReadCPUTimes(pid)
	if err != nil {
		return 0, err
	}
	transactionCount, _, err := harness.RunPgbench(ctx, primary.BinDirectory, s.getClientDSN(current), "", append(scriptArguments,
		"--protocol="+b.protocol, fmt.Sprint("--client=", b.clientCount), "--jobs=2", fmt.Sprint("--transactions=", transactionsPerClient),
		fmt.Sprint("--random-seed=", round+1), fmt.Sprint("--define=tenant=", current.tenant))...)
	if err != nil {
		return 0, err
	}
	if expected := transactionsPerClient * b.clientCount; int(transactionCount) != expected {
		return 0, fmt.Errorf("%.0f transactions succeeded, expected %d", transactionCount, expected)
	}
	if s.cluster != nil && current.tenant == movingTenant {
		if err := waitForReplication(ctx, s, current); err != nil {
			return 0, err
		}
	}
	after, err := harness.ReadCPUTimes(pid)
	return (after[pid] - before[pid]) * 1e6 / transactionCount, err
}

// waitForReplication returns when the other cell has the tenant's writes, so that the mover's reads count.
func waitForReplication(ctx context.Context, s *subject, current state) error {
	owner, err := pgx.Connect(ctx, string(s.getClientDSN(current)))
	if err != nil {
		return err
	}
	defer pg.Close(owner)
	var marker int
	if err := owner.QueryRow(ctx, "UPDATE orgs SET marker = marker + 1 WHERE id = $1 RETURNING marker", current.tenant).Scan(&marker); err != nil {
		return err
	}
	return process.WaitUntil(ctx, func() error {
		return checkCondition(ctx, s.cluster.GetAdminDSN(3-current.cellNumber), "SELECT marker = $2 FROM orgs WHERE id = $1", current.tenant, marker)
	})
}

func checkCondition(ctx context.Context, dsn domain.DSN, query string, arguments ...any) error {
	conn, err := pgx.Connect(ctx, string(dsn))
	if err != nil {
		return err
	}
	defer pg.Close(conn)
	var isTrue bool
	if err := conn.QueryRow(ctx, query, arguments...).Scan(&isTrue); err != nil || isTrue {
		return err
	}
	return errors.New("the condition is false: " + query)
}
