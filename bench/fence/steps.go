package main

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/cellshift/cellshift/internal/fence"
	"github.com/cellshift/cellshift/internal/local/postgres"
	"github.com/cellshift/cellshift/internal/pg"
)

// step is a call to time. An empty name excludes it from the report.
type step struct {
	name string
	run  func() error
}

// measureSteps times the calls of the fence package on an idle cell with tableCount more tables.
func measureSteps(ctx context.Context, group *postgres.Group, tableCount int) error {
	statements := make([]string, tableCount)
	for index := range statements {
		statements[index] = fmt.Sprintf("CREATE TABLE table_%d (id bigint PRIMARY KEY, bid int)", index)
	}
	conn, err := createDatabase(ctx, group, "steps", statements...)
	if err != nil {
		return err
	}
	defer pg.Close(conn)
	schema, err := loadSchema(ctx, conn, "")
	if err != nil {
		return err
	}
	install := func() error { return fence.Install(ctx, conn, schema, "cell-1") }
	migrate := func() error {
		_, err := conn.Exec(ctx, "ALTER TABLE public.table_0 ALTER bid SET DEFAULT 1")
		return err
	}
	fmt.Printf("%d tables:\n", len(schema.Tables))
	err = timeSteps(3, step{"ALTER TABLE, unfenced", migrate}, step{"Install", install}, step{"Install, unchanged", install},
		step{"CheckInstalled", func() error { return fence.CheckInstalled(ctx, conn, schema) }},
		step{"", migrate}, step{"ALTER TABLE, fenced", migrate}, step{"Uninstall", func() error { return fence.Uninstall(ctx, conn) }})
	if err != nil {
		return err
	}
	if err := installFence(ctx, conn, "", 0); err != nil {
		return err
	}
	// Each round moves another tenant away and back.
	var lease, returnLease fence.Lease
	var frozen *fence.Frozen
	tenant := 0
	return timeSteps(200,
		step{"BeginExport", func() error {
			tenant++
			lease = getLease(tenant)
			returnLease = fence.Lease{Tenant: lease.Tenant, Epoch: 2, Generation: 2}
			return fence.BeginExport(ctx, conn, lease)
		}},
		step{"WaitForWriters", func() error { return fence.WaitForWriters(ctx, conn, nil) }},
		step{"Freeze", func() (err error) {
			frozen, err = fence.Freeze(ctx, conn, lease, 1, fence.FreezeOptions{LockTimeout: time.Second, IdleTimeout: time.Second})
			return err
		}},
		step{"Seal", func() error { return frozen.Seal(ctx, "cell-2") }},
		step{"WaitForStandbys", func() error { return fence.WaitForStandbys(ctx, conn) }},
		step{"", func() error { _, err := fence.BeginImport(ctx, conn, returnLease); return err }},
		step{"MarkDrained", func() error { return fence.MarkDrained(ctx, conn, returnLease, 2, 0) }},
		step{"Activate", func() error { return fence.Activate(ctx, conn, lease.Tenant, 2, 2, true) }})
}

func timeSteps(roundCount int, steps ...step) error {
	milliseconds := make([][]float64, len(steps))
	for range roundCount {
		for index, step := range steps {
			start := time.Now()
			if err := step.run(); err != nil {
				return err
			}
			milliseconds[index] = append(milliseconds[index], 1000*time.Since(start).Seconds())
		}
	}
	for index, step := range steps {
		if step.name != "" {
			fmt.Printf("%-22s median %8.2f ms, maximum %8.2f ms, %d runs\n", step.name, getMedian(milliseconds[index]), slices.Max(milliseconds[index]), roundCount)
		}
	}
	return nil
}
