package main

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"time"

	"github.com/cellshift/cellshift/bench/internal/harness"
	"github.com/cellshift/cellshift/internal/cell/fence"
	"github.com/cellshift/cellshift/internal/domain"
	"github.com/cellshift/cellshift/internal/local"
	"github.com/cellshift/cellshift/internal/pg"
	"github.com/cellshift/cellshift/internal/tenancy"
)

// step is a call to time. An empty name excludes it from the report.
type step struct {
	name string
	run  func() error
}

func getLease(tenant int) fence.Lease {
	return fence.Lease{Tenant: domain.TenantKey(strconv.Itoa(tenant)), Epoch: 1, Generation: 1}
}

// measureSteps times the calls of the working tree's fence package on an idle cell.
func (b *benchmark) measureSteps(ctx context.Context) error {
	group, err := b.startServer(ctx)
	if err != nil {
		return err
	}
	data := b.defineWideDataset()
	if err := harness.ExecuteSQL(ctx, group.GetAppDSN(local.Database), data.formatSQL(1)); err != nil {
		return err
	}
	config, err := tenancy.Parse([]byte(data.tenancyFile))
	if err != nil {
		return err
	}
	conn, err := pg.Connect(ctx, group.GetAdminDSN(local.Database))
	if err != nil {
		return err
	}
	defer pg.Close(conn)
	schema, err := tenancy.LoadSchema(ctx, conn, config)
	if err != nil {
		return err
	}
	install := func() error { return fence.Install(ctx, conn, schema, "cell-1") }
	migrate := func() error {
		_, err := conn.Exec(ctx, "ALTER TABLE public.table_0 ALTER parent_id SET DEFAULT 1")
		return err
	}
	fmt.Printf("%d tables:\n", len(schema.Tables))
	err = timeSteps(3, step{"ALTER TABLE, unfenced", migrate}, step{"Install", install}, step{"Install, unchanged", install},
		step{"CheckInstalled", func() error { return fence.CheckInstalled(ctx, conn, schema) }},
		step{"", migrate}, step{"ALTER TABLE, fenced", migrate}, step{"Uninstall", func() error { return fence.Uninstall(ctx, conn) }})
	if err != nil {
		return err
	}
	statuses := make([]fence.Status, tenantsPerCell)
	for index := range statuses {
		statuses[index] = fence.Status{Tenant: getLease(index + 1).Tenant, State: fence.StateActive, Epoch: 1}
	}
	if err := errors.Join(install(), fence.Register(ctx, conn, statuses)); err != nil {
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
		step{"WaitForWriters", func() error { return fence.WaitForWriters(ctx, conn, lease, schema, nil) }},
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
