package controller

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"time"

	"connectrpc.com/connect"

	"github.com/cellshift/cellshift/api/cellshift/v1/cellshiftv1connect"
	"github.com/cellshift/cellshift/internal/controller/authority"
	"github.com/cellshift/cellshift/internal/util/textformat"
)

// etcd stops at a failed write. So a controller refuses operators' changes before its volume is full, and
// keeps a file whose removal leaves room for the writes that it cannot refuse, such as those of a cutover.
const (
	reserveFileName = "reserve"
	reserveBytes    = 16 << 20
	// Below releaseFreeBytes the reserve is removed, and below minFreeBytes, which exceeds it, changes are refused.
	releaseFreeBytes     = 1 << 20
	minFreeBytes         = 2 * reserveBytes
	reserveCheckInterval = 200 * time.Millisecond
)

// fullDiskProcedures are the changes that an operator needs while a volume is full.
var fullDiskProcedures = []string{
	cellshiftv1connect.OperatorServiceAbortMoveProcedure, cellshiftv1connect.OperatorServicePauseMoveProcedure,
	cellshiftv1connect.OperatorServiceBackupProcedure, cellshiftv1connect.OperatorServiceRemoveMemberProcedure,
}

func getFreeBytes(directory string) (int64, error) {
	var volume syscall.Statfs_t
	if err := syscall.Statfs(directory, &volume); err != nil {
		return 0, fmt.Errorf("read the free space of %s: %w", directory, err)
	}
	return int64(volume.Bavail * uint64(volume.Bsize)), nil //nolint:gosec // A volume is smaller than 2^63 bytes.
}

// maintainDiskReserve returns when ctx ends.
func (c *controller) maintainDiskReserve(ctx context.Context) {
	for c.member != nil && authority.Sleep(ctx, reserveCheckInterval) {
		if err := updateReserve(c.config.DataDirectory); err != nil {
			slog.Debug("the reserve of disk space was not updated", "error", err)
		}
	}
}

func updateReserve(directory string) error {
	freeBytes, err := getFreeBytes(directory)
	if err != nil {
		return err
	}
	path := filepath.Join(directory, reserveFileName)
	switch _, err := os.Stat(path); {
	case err == nil && freeBytes < releaseFreeBytes:
		slog.Error("the volume of the data directory is full, so its reserve is released", "directory", directory)
		return os.Remove(path)
	case errors.Is(err, fs.ErrNotExist) && freeBytes >= minFreeBytes+reserveBytes:
		return os.WriteFile(path, make([]byte, reserveBytes), 0o600)
	}
	return nil
}

// refuseChangesOnFullDisk reports the controller as unavailable, so that the client tries another.
func (c *controller) refuseChangesOnFullDisk(next connect.UnaryFunc) connect.UnaryFunc {
	return func(ctx context.Context, request connect.AnyRequest) (connect.AnyResponse, error) {
		if procedure := request.Spec().Procedure; c.member == nil || isReadOnly(procedure) || slices.Contains(fullDiskProcedures, procedure) {
			return next(ctx, request)
		}
		freeBytes, err := getFreeBytes(c.config.DataDirectory)
		if err != nil {
			return nil, err
		}
		if freeBytes < minFreeBytes {
			return nil, fmt.Errorf("%w: the volume of controller %s has %s free, and a change needs %s",
				authority.ErrUnavailable, c.config.Name, textformat.FormatBytes(freeBytes), textformat.FormatBytes(minFreeBytes))
		}
		return next(ctx, request)
	}
}
