// Command routes measures how fast a route change reaches every router of a large fleet.
//
// It starts three controllers, the cells and the routers as separate processes, and acts as the mover:
// each change is a real cutover step. A latency runs from before the mover's call, and so includes
// the etcd commit, until a router has applied the change. All processes share one clock.
//
//	go run ./bench/routes
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"log/slog"
	"os"
	"os/exec"
	"os/signal"
	"path/filepath"
	"syscall"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/prometheus/procfs"

	"github.com/cellshift/cellshift/internal/apiclient"
	"github.com/cellshift/cellshift/internal/local"
	"github.com/cellshift/cellshift/internal/local/postgres"
)

type config struct {
	tenantCount, cellCount, serverCount, routerCount, changeCount int
	binary                                                        string
}

// benchmark is a running cluster.
type benchmark struct {
	config
	cluster *local.Cluster
	client  *apiclient.Client
}

func main() {
	var c config
	flag.IntVar(&c.tenantCount, "tenants", 100_000, "number of tenants")
	flag.IntVar(&c.cellCount, "cells", 100, "number of cells, which are databases")
	flag.IntVar(&c.serverCount, "servers", 4, "number of PostgreSQL servers that hold the cells")
	flag.IntVar(&c.routerCount, "routers", 200, "number of router processes")
	flag.IntVar(&c.changeCount, "changes", 300, "number of route changes, three per cutover")
	flag.StringVar(&c.binary, "binary", "", "cellshift binary (default: build the working tree)")
	flag.Parse()
	if c.cellCount < 2 || c.tenantCount < max(c.cellCount, c.changeCount) || min(c.serverCount, c.routerCount, c.changeCount) < 1 {
		fmt.Fprintln(os.Stderr, "expected at least 2 cells, a tenant per cell and per change, and a server, a router and a change")
		os.Exit(2)
	}
	if err := runBenchmark(c); err != nil {
		fmt.Fprintln(os.Stderr, "Error:", err)
		os.Exit(1)
	}
}

func runBenchmark(c config) (err error) {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	directory, err := os.MkdirTemp("", "cellshift-routes-")
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, os.RemoveAll(directory)) }()
	// The servers run as another user when this program runs as root.
	if err := os.Chmod(directory, 0o755); err != nil {
		return err
	}
	if c.binary == "" {
		c.binary = filepath.Join(directory, "cellshift")
		build := exec.CommandContext(ctx, "go", "build", "-buildvcs=false", "-o", c.binary, "github.com/cellshift/cellshift/cmd/cellshift")
		if output, err := build.CombinedOutput(); err != nil {
			return fmt.Errorf("build cellshift: %w\n%s", err, output)
		}
	}
	options := local.GetDefaultOptions(filepath.Join(directory, "cluster"))
	options.Executable, options.Movers, options.Routers, options.Cells = c.binary, 0, c.routerCount, c.serverCount
	options.Settings = postgres.Settings{"max_connections": fmt.Sprint(100 + 5*c.cellCount/c.serverCount), "shared_buffers": "1GB"}
	// Reading every router's metrics between two steps takes longer than a real attempt.
	options.Arguments = map[local.Role][]string{local.RoleController: {"--cutover-timeout", "10m"}}
	b := &benchmark{config: c}
	b.cluster, err = local.Create(ctx, options)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, b.cluster.Delete(ctx)) }()
	b.client, err = apiclient.New(b.cluster.GetClientConfig())
	if err != nil {
		return err
	}
	defer b.client.Close()
	for _, step := range []struct {
		name string
		run  func(context.Context) error
	}{{"register", b.registerCells}, {"router_restart", b.restartRouters}, {"changes", b.measureChanges}} {
		slog.Info("starting step", "name", step.name)
		start := time.Now()
		if err := step.run(ctx); err != nil {
			return fmt.Errorf("%s: %w", step.name, err)
		}
		printFigure(step.name+"_seconds", time.Since(start).Seconds())
	}
	return errors.Join(b.printMemory(local.RoleController), b.printMemory(local.RoleRouter))
}

func printFigure(name string, value float64) {
	fmt.Printf("%-36s %10.2f\n", name, value)
}

// restartRouters makes every router load the complete listing at the same time.
func (b *benchmark) restartRouters(ctx context.Context) error {
	for _, node := range b.cluster.ListNodes(local.RoleRouter) {
		if err := b.cluster.GetProcess(node.Name).Kill(ctx); err != nil {
			return err
		}
	}
	return b.cluster.Start(ctx)
}

// printMemory prints the greatest resident size of a process of role, now and at its peak.
func (b *benchmark) printMemory(role local.Role) error {
	var residentBytes, peakBytes uint64
	for _, node := range b.cluster.ListNodes(role) {
		process, err := procfs.NewProc(b.cluster.GetProcess(node.Name).GetPID())
		if err != nil {
			return fmt.Errorf("find %s: %w", node.Name, err)
		}
		status, err := process.NewStatus()
		if err != nil {
			return fmt.Errorf("read the memory of %s: %w", node.Name, err)
		}
		residentBytes, peakBytes = max(residentBytes, status.VmRSS), max(peakBytes, status.VmHWM)
	}
	printFigure(string(role)+"_rss_mb", float64(residentBytes)/humanize.MByte)
	printFigure(string(role)+"_peak_rss_mb", float64(peakBytes)/humanize.MByte)
	return nil
}
