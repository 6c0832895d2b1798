package main

import (
	"context"
	"errors"
	"fmt"
	"os"

	"github.com/cellshift/cellshift/bench/internal/harness"
)

// reserveCores binds the proxy to coreCount cores, and the primary and the clients to all others.
// Otherwise the kernel can run a process that the proxy wakes on the proxy's core, and a Go
// program's runtime threads can use more cores than GOMAXPROCS.
func (b *benchmark) reserveCores(ctx context.Context, proxyPID, coreCount int) error {
	if !b.reservesCores {
		return nil
	}
	split := len(b.allowedCores) - coreCount
	if split < 1 {
		return fmt.Errorf("cannot reserve %d of %d cores: lower -cores, or pass -reserve-cores=false", coreCount, len(b.allowedCores))
	}
	return errors.Join(harness.BindProcess(ctx, os.Getpid(), false, b.allowedCores[:split]),
		harness.BindProcess(ctx, b.getPrimaryPID(), true, b.allowedCores[:split]), harness.BindProcess(ctx, proxyPID, false, b.allowedCores[split:]))
}
