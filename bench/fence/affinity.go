package main

import (
	"context"
	"errors"
	"fmt"
	"os"

	"github.com/cellshift/cellshift/bench/internal/harness"
	"github.com/cellshift/cellshift/internal/local"
)

// separateCores gives the servers half of the cores and each proxy the same single core, and leaves the rest to the clients,
// controllers and movers. On shared cores a router's threads evict the backends' caches, which a router on another machine
// cannot do, and a backend's send pays for waking one of them, while PgBouncer's only thread is rarely asleep.
func (b *benchmark) separateCores(ctx context.Context) error {
	if b.sharesCores {
		return nil
	}
	cores, err := harness.ListAllowedCores()
	if err != nil {
		return err
	}
	if len(cores) < 4 {
		return fmt.Errorf("%d cores are allowed, expected at least 4: pass -share-cores", len(cores))
	}
	half := len(cores) / 2
	serverCores, proxyCores, otherCores := cores[:half], cores[half:half+1], cores[half+1:]
	failures := []error{harness.BindProcess(ctx, os.Getpid(), true, otherCores)}
	for _, s := range b.subjects {
		if s.cluster == nil {
			failures = append(failures, harness.BindProcess(ctx, s.unfenced.GetPrimary().GetProcess().GetPID(), true, serverCores),
				harness.BindProcess(ctx, s.poolerPID, false, proxyCores))
			continue
		}
		for _, cell := range s.cluster.Cells {
			failures = append(failures, harness.BindProcess(ctx, cell.GetPrimary().GetProcess().GetPID(), true, serverCores))
		}
		router := s.cluster.ListNodes(local.RoleRouter)[0]
		failures = append(failures, harness.BindProcess(ctx, s.cluster.GetProcess(router.Name).GetPID(), false, proxyCores))
	}
	return errors.Join(failures...)
}
