package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"github.com/cellshift/cellshift/bench/internal/harness"
	"github.com/cellshift/cellshift/internal/domain"
	"github.com/cellshift/cellshift/internal/local/freeport"
)

var (
	readScript = fmt.Sprintf(`\set id random_zipfian(1, %d, 1.1)
SELECT value FROM items WHERE org_id = 1 AND id = :id \gset
\if :value != :id * %d
\set wrong_answer 1 / 0
\endif
`, rowCount, valueFactor)
	writeScript = fmt.Sprintf("\\set id random_zipfian(1, %d, 1.1)\nUPDATE items SET value = value WHERE org_id = 1 AND id = %[1]d + 1 - :id\n", rowCount)
)

func (b *benchmark) compareProxies(ctx context.Context) (err error) {
	port, err := freeport.Reserve(1)
	if err != nil {
		return err
	}
	defer port.Release()
	pooler, poolerDSN, err := harness.StartPgBouncer(ctx, b.cluster.Cells[0], b.directory, port.First,
		fmt.Sprint("pool_mode = transaction\ndefault_pool_size = ", b.poolSize))
	defer func() { err = errors.Join(err, pooler.Kill(context.WithoutCancel(ctx))) }()
	if err != nil {
		return err
	}
	var targets []target
	for _, protocol := range b.protocols {
		targets = append(targets, b.newPgbenchTarget(protocol+" direct", protocol, b.cluster.GetAppDSN(1), "", func(ctx context.Context) (int, error) {
			return 0, b.reserveCores(ctx, 0, 0)
		}))
		// PgBouncer carries named statements only from version 1.21 on.
		if protocol != "prepared" {
			targets = append(targets, b.newPgbenchTarget(protocol+" PgBouncer", protocol, poolerDSN, "", func(ctx context.Context) (int, error) {
				return pooler.GetPID(), b.reserveCores(ctx, pooler.GetPID(), 1)
			}))
		}
		for _, coreCount := range b.coreCounts {
			for _, binary := range b.binaries {
				targets = append(targets, b.newRouterTarget(protocol, binary, coreCount, ""))
			}
		}
	}
	return b.compareTargets(ctx, targets)
}

// compareStandbyReads runs the reads beside 2,000 writes per second, so that the barriers have commits to wait for.
func (b *benchmark) compareStandbyReads(ctx context.Context) error {
	writerContext, stopWriter := context.WithCancel(ctx)
	defer stopWriter()
	writerResult := make(chan error, 1)
	go func() {
		_, err := b.runPgbench(writerContext, b.cluster.GetAppDSN(1), "", writeScript, "--client=8", "--rate=2000", "--time=100000", "--protocol=prepared")
		writerResult <- err
	}()
	coreCount := b.coreCounts[len(b.coreCounts)-1]
	err := b.compareTargets(ctx, []target{
		b.newRouterTarget("prepared", b.binaries[0], coreCount, ""),
		b.newRouterTarget("prepared", b.binaries[0], coreCount, "-c cellshift.standby_reads=on"),
	})
	if len(writerResult) > 0 {
		return errors.Join(err, <-writerResult)
	}
	return err
}

func (b *benchmark) newRouterTarget(protocol, binary string, coreCount int, options string) target {
	name := fmt.Sprintf("%s %s cores=%d %s", protocol, filepath.Base(binary), coreCount, options)
	return b.newPgbenchTarget(name, protocol, b.cluster.GetTenantDSN(1, tenant), options, func(ctx context.Context) (int, error) {
		handle, err := b.restartRouter(ctx, binary, coreCount)
		if err != nil {
			return 0, err
		}
		return handle.GetPID(), b.reserveCores(ctx, handle.GetPID(), coreCount)
	})
}

func (b *benchmark) newPgbenchTarget(name, protocol string, dsn domain.DSN, options string, startProxy func(context.Context) (int, error)) target {
	return target{name, func(ctx context.Context) (int, func(time.Duration) (loadResult, error), error) {
		pid, err := startProxy(ctx)
		return pid, func(duration time.Duration) (loadResult, error) {
			arguments := []string{
				"--protocol=" + protocol, fmt.Sprint("--time=", int(duration.Seconds())),
				fmt.Sprint("--client=", b.clientCount), fmt.Sprint("--jobs=", min(b.threadCount, b.clientCount)),
			}
			if b.rate > 0 {
				arguments = append(arguments, fmt.Sprint("--rate=", b.rate))
			}
			return b.runPgbench(ctx, dsn, options, readScript, arguments...)
		}, err
	}}
}

// runPgbench connects to the first host of dsn.
func (b *benchmark) runPgbench(ctx context.Context, dsn domain.DSN, options, script string, arguments ...string) (loadResult, error) {
	file, err := os.CreateTemp(b.directory, "*.sql")
	if err != nil {
		return loadResult{}, err
	}
	_, err = file.WriteString(script)
	if err = errors.Join(err, file.Close()); err != nil {
		return loadResult{}, err
	}
	queryCount, rate, err := harness.RunPgbench(ctx, b.cluster.Cells[0].GetPrimary().BinDirectory, dsn, options, append(arguments, "--file="+file.Name())...)
	return loadResult{queryCount, rate}, err
}
