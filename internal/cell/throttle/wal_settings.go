package throttle

import (
	"context"
	"fmt"
	"time"

	cellshiftv1 "github.com/cellshift/cellshift/api/cellshift/v1"
	"github.com/cellshift/cellshift/internal/pg"
)

const (
	// DefaultWALRate is the WAL, in bytes per second, that bulk work may write to a cell with clients whose settings do not limit it.
	DefaultWALRate = defaultBudget * budgetWALBytesPerSecond
	// minWALRate is the limit under the worst settings, and at the minimum budget.
	minWALRate = 16 << 20
	// minCheckpointInterval is the least time in which bulk work may fill the WAL between two checkpoints.
	minCheckpointInterval = time.Minute
	// spareWALTime is the least time in which bulk work may fill the segments that exist ahead of the server's position. It covers two measurements.
	spareWALTime = 2 * settingsLifetime
)

const walSettingsSQL = `SELECT pg_size_bytes(current_setting('min_wal_size')), pg_size_bytes(current_setting('max_wal_size')),
	extract(epoch FROM current_setting('checkpoint_timeout')::interval)::int8, current_setting('checkpoint_completion_target')::float8,
	current_setting('wal_init_zero')::boolean, current_setting('wal_recycle')::boolean, current_setting('fsync')::boolean,
	(pg_current_wal_insert_lsn() - '0/0')::int8, (SELECT reset_val::int8 FROM pg_settings WHERE name = 'backend_flush_after'),
	current_setting('wal_compression'), (SELECT 'lz4' = ANY (enumvals) FROM pg_settings WHERE name = 'wal_compression'), ` + canFlushSQL

// ReadWALSettings returns the parameters of a primary that decide how much WAL it can take without stalling its clients. It needs no privilege.
func ReadWALSettings(ctx context.Context, querier pg.Querier) (*cellshiftv1.WalSettings, error) {
	settings := &cellshiftv1.WalSettings{}
	if err := querier.QueryRow(ctx, walSettingsSQL).Scan(&settings.MinWalBytes, &settings.MaxWalBytes, &settings.CheckpointTimeoutSeconds, &settings.CompletionTarget,
		&settings.ZeroesSegments, &settings.RecyclesSegments, &settings.IsDurable, &settings.WrittenWalBytes, &settings.FlushAfterPages,
		&settings.Compression, &settings.SupportsLz4, &settings.FlushesFileSystem); err != nil {
		return nil, fmt.Errorf("read the WAL settings: %w", err)
	}
	return settings, nil
}

// spareWALSQL sums the segments after the current one. The names of one timeline are in the order of their positions.
const spareWALSQL = `SELECT coalesce(sum(size), 0)::int8 FROM pg_ls_waldir()
	WHERE name ~ '^[0-9A-F]{24}$' AND name COLLATE "C" > (SELECT pg_walfile_name(pg_current_wal_insert_lsn()))`

// measureMaxWALRate is GetMaxWALRate for the next seconds. It counts the segments that the server has recycled, if the role may list them.
func measureMaxWALRate(ctx context.Context, querier pg.Querier, settings *cellshiftv1.WalSettings) (float64, error) {
	var canList bool
	var spareBytes int64
	var err error
	if settings.GetIsDurable() && settings.GetZeroesSegments() {
		err = querier.QueryRow(ctx, "SELECT has_function_privilege('pg_ls_waldir()', 'EXECUTE')").Scan(&canList)
	}
	if err != nil || !canList {
		return GetMaxWALRate(settings), err
	}
	if err := querier.QueryRow(ctx, spareWALSQL).Scan(&spareBytes); err != nil {
		return 0, fmt.Errorf("list the WAL segments: %w", err)
	}
	return min(getCheckpointWALRate(settings), max(minWALRate, float64(spareBytes)/spareWALTime.Seconds())), nil
}

// mayCreateSegments reports whether a long copy can make the server fill new WAL segments with zeros, while every commit waits.
func mayCreateSegments(settings *cellshiftv1.WalSettings) bool {
	keptBytes := min(settings.GetMinWalBytes(), settings.GetWrittenWalBytes())
	return settings.GetZeroesSegments() && (!settings.GetRecyclesSegments() || keptBytes < settings.GetMaxWalBytes())
}

// GetMaxWALRate returns the bytes of WAL per second that bulk work may write at the default budget, for any length of time.
func GetMaxWALRate(settings *cellshiftv1.WalSettings) float64 {
	switch {
	case !settings.GetIsDurable():
		return DefaultWALRate
	case mayCreateSegments(settings):
		return minWALRate
	}
	return getCheckpointWALRate(settings)
}

func getCheckpointWALRate(settings *cellshiftv1.WalSettings) float64 {
	checkpointDistance := float64(settings.GetMaxWalBytes()) / (1 + settings.GetCompletionTarget())
	return min(max(checkpointDistance/minCheckpointInterval.Seconds(), minWALRate), DefaultWALRate)
}
