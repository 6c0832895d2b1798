package main

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"slices"
	"syscall"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/prometheus/procfs"
	"golang.org/x/time/rate"

	"github.com/cellshift/cellshift/bench/internal/measure"
	"github.com/cellshift/cellshift/internal/pg"
)

// minAvailableBytes of memory, and of each file system, must remain during a run.
const minAvailableBytes = 500 * humanize.MByte

// spaceWatcher ends a run before the machine's memory or one of its file systems is full.
type spaceWatcher struct {
	cancel                             context.CancelFunc
	done                               chan error
	memoryLog                          rate.Sometimes
	minMemoryBytes, minFileSystemBytes uint64
}

// watchSpace returns a context that ends when space runs out. It ignores empty elements of directories.
func watchSpace(ctx context.Context, directories ...string) (context.Context, *spaceWatcher) {
	directories = slices.DeleteFunc(directories, func(directory string) bool { return directory == "" })
	watcher := &spaceWatcher{done: make(chan error, 1), memoryLog: rate.Sometimes{Interval: 3 * progressInterval}, minMemoryBytes: math.MaxUint64, minFileSystemBytes: math.MaxUint64}
	ctx, watcher.cancel = context.WithCancel(ctx)
	go func() {
		defer watcher.cancel()
		err := watcher.checkSpace(directories)
		for err == nil && pg.Sleep(ctx, 250*time.Millisecond) == nil {
			err = watcher.checkSpace(directories)
		}
		watcher.done <- err
	}()
	return ctx, watcher
}

func (watcher *spaceWatcher) checkSpace(directories []string) error {
	for _, directory := range directories {
		var stat syscall.Statfs_t
		if err := syscall.Statfs(directory, &stat); err != nil {
			return fmt.Errorf("read the free space of %s: %w", directory, err)
		}
		watcher.minFileSystemBytes = min(watcher.minFileSystemBytes, stat.Bavail*uint64(stat.Bsize))
		if watcher.minFileSystemBytes < minAvailableBytes {
			return fmt.Errorf("%s has only %s of free space", directory, humanize.Bytes(watcher.minFileSystemBytes))
		}
	}
	filesystem, openErr := procfs.NewDefaultFS()
	memory, readErr := filesystem.Meminfo()
	if err := errors.Join(openErr, readErr); err != nil {
		return fmt.Errorf("read the available memory: %w", err)
	}
	watcher.memoryLog.Do(func() { slog.Info("memory", "available", humanize.Bytes(*memory.MemAvailableBytes)) })
	watcher.minMemoryBytes = min(watcher.minMemoryBytes, *memory.MemAvailableBytes)
	if watcher.minMemoryBytes < minAvailableBytes {
		return fmt.Errorf("the machine has only %s of available memory", humanize.Bytes(watcher.minMemoryBytes))
	}
	return nil
}

// stop adds the lowest readings to figures, and returns the reason if the watcher has ended the run.
func (watcher *spaceWatcher) stop(figures measure.Figures) error {
	watcher.cancel()
	err := <-watcher.done
	figures["available_memory_min_gb"] = float64(watcher.minMemoryBytes) / humanize.GByte
	figures["available_space_min_gb"] = float64(watcher.minFileSystemBytes) / humanize.GByte
	return err
}
