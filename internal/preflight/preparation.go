package preflight

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strconv"

	"github.com/jackc/pgx/v5"
	"google.golang.org/protobuf/proto"

	cellshiftv1 "github.com/cellshift/cellshift/api/cellshift/v1"
	"github.com/cellshift/cellshift/internal/cell/throttle"
	"github.com/cellshift/cellshift/internal/domain"
	"github.com/cellshift/cellshift/internal/pg"
	"github.com/cellshift/cellshift/internal/tenancy"
	"github.com/cellshift/cellshift/internal/util/textformat"
)

// journal/target-preparation.md has the reasons for these constants.
const (
	// loadedTableCount is the number of large tables that a throttled copy loads at the same time.
	loadedTableCount = 2
	// walPerLoadedIndexByte spaces the checkpoints so that the page images of the loaded indexes are a small part of the WAL.
	walPerLoadedIndexByte = 6
	// minPreparedWALBytes allows the throttle's full rate. It is also the most for a cell without a declared capacity.
	minPreparedWALBytes = 16 << 30
	// walSpaceFraction is the share of the target's space, after the copy, that max_wal_size may take. It is a soft limit.
	walSpaceFraction = 0.8
	// maxCheckpointSeconds bounds the WAL that a recovery from a crash has to replay.
	maxCheckpointSeconds = 30 * 60
	completionTarget     = 0.9
	flushAfterPages      = 32
	// minFlushedBytes is the size of a tenant, with indexes, from which the kernel's writeback matters.
	minFlushedBytes = 512 << 20
	// A plan advises a preparation that shortens the move by minPreparationGain and by minSavedSeconds.
	minPreparationGain = 1.2
	minSavedSeconds    = 10
)

// beginPreparation adds what CompletePreparation needs from the cells.
func (r *run) beginPreparation(ctx context.Context, plan *cellshiftv1.Plan, sourceIndexBytes map[uint32]int64) error {
	targetIndexBytes, err := readIndexBytes(ctx, r.Target)
	if err != nil {
		return err
	}
	existingBytes := map[string]int64{}
	for _, table := range r.TargetSchema.Tables {
		existingBytes[table.Name.String()] = targetIndexBytes[table.OID]
	}
	// Random keys also dirty the pages that the target has already, at most one for each new entry.
	var loadedBytes []int64
	for _, table := range listTables(r.SourceSchema, tenancy.KindOwned) {
		loadedBytes = append(loadedBytes, r.getTenantFraction(table, sourceIndexBytes[table.OID])+min(existingBytes[table.Name.String()], r.sizes[table].rowCount*pageBytes))
	}
	slices.Sort(loadedBytes)
	plan.Preparation = &cellshiftv1.Preparation{}
	for _, byteCount := range loadedBytes[max(0, len(loadedBytes)-loadedTableCount):] {
		plan.Preparation.LoadedIndexBytes += byteCount
	}
	if _, err := adviseFlush(ctx, plan, r.SourceName, r.Source); err != nil {
		return err
	}
	plan.Preparation.Current, err = adviseFlush(ctx, plan, r.TargetName, r.Target)
	return err
}

// adviseFlush adds an advisory to plan if the move is large, and the mover cannot flush the cell's file system. It returns the cell's settings.
func adviseFlush(ctx context.Context, plan *cellshiftv1.Plan, cell domain.CellName, pool *pg.Pool) (settings *cellshiftv1.WalSettings, err error) {
	err = pool.Use(ctx, func(conn *pgx.Conn) (err error) {
		settings, err = throttle.ReadWALSettings(ctx, conn)
		return err
	})
	if settings.GetIsDurable() && !settings.GetFlushesFileSystem() && plan.GetTargetBytes() >= minFlushedBytes {
		plan.Problems = append(plan.Problems, newAdvisory("writeback",
			fmt.Sprintf("the kernel of cell %s can write the dirty pages of the copy or the purge in bursts, which stall its clients for up to a second; the throttle then slows down", cell),
			fmt.Sprintf("run `cellshift cell prepare %s --dsn DSN` as a superuser, unless its machine has a vm.dirty_background_bytes of a few megabytes", textformat.QuoteArgument(string(cell)))))
	}
	return settings, err
}

// ListWritebackChanges returns the part of a preparation that does not depend on a tenant.
func ListWritebackChanges(current *cellshiftv1.WalSettings) []*cellshiftv1.SettingChange {
	return listSettingChanges(current, getWritebackSettings(current))
}

func getWritebackSettings(current *cellshiftv1.WalSettings) *cellshiftv1.WalSettings {
	prepared := proto.CloneOf(current)
	// Autovacuum, and the clients' backends that evict the mover's pages, must start their writeback as the mover's sessions do.
	prepared.FlushAfterPages = cmp.Or(current.GetFlushAfterPages(), flushAfterPages)
	// Half of a move's WAL is page images, and most of those are logged by autovacuum and the checks.
	if current.GetCompression() == "off" && current.GetSupportsLz4() {
		prepared.Compression = "lz4"
	}
	return prepared
}

// CompletePreparation adds the settings for the target, and what they gain, to a plan that has the target's used space.
// usableBytes is what the target's database and WAL may take, or 0 if that is unknown.
func CompletePreparation(plan *cellshiftv1.Plan, tenant domain.TenantKey, target domain.CellName, usableBytes int64) {
	preparation := plan.GetPreparation()
	if preparation == nil {
		return
	}
	walBytes := int64(minPreparedWALBytes)
	if usableBytes > 0 {
		freeBytes := usableBytes - plan.GetTargetUsedBytes() - plan.GetTargetBytes()
		walBytes = min(max(walBytes, walPerLoadedIndexByte*preparation.GetLoadedIndexBytes()), int64(walSpaceFraction*float64(freeBytes)))
	}
	current := preparation.GetCurrent()
	prepared := getPreparedSettings(current, walBytes)
	preparation.Changes = listSettingChanges(current, prepared)
	preparation.UnpreparedSeconds, preparation.PreparedSeconds = getSteadySeconds(plan, current), getSteadySeconds(plan, prepared)
	before, after := preparation.GetUnpreparedSeconds(), preparation.GetPreparedSeconds()
	plan.MaxEstimatedSeconds = max(plan.GetMaxEstimatedSeconds(), before)
	if before > max(minPreparationGain*after, after+minSavedSeconds) {
		plan.Problems = append(plan.Problems, newAdvisory("preparation",
			fmt.Sprintf("the WAL settings of cell %s hold the move to about %s while that cell has clients; prepared, it takes about %s",
				target, textformat.FormatSeconds(before), textformat.FormatSeconds(after)),
			fmt.Sprintf("run `cellshift cell prepare %s --tenant %s --dsn DSN`, which needs no restart and allows %s of WAL on disk",
				textformat.QuoteArgument(string(target)), textformat.QuoteArgument(string(tenant)), textformat.FormatBytes(prepared.GetMaxWalBytes()))))
	}
}

// getPreparedSettings lowers none of current's limits.
func getPreparedSettings(current *cellshiftv1.WalSettings, walBytes int64) *cellshiftv1.WalSettings {
	const megabyte = 1 << 20
	prepared := getWritebackSettings(current)
	prepared.CompletionTarget = max(current.GetCompletionTarget(), completionTarget)
	usefulBytes := int64(maxCheckpointSeconds * throttle.DefaultWALRate * (1 + completionTarget))
	prepared.MaxWalBytes = max(current.GetMaxWalBytes(), min(walBytes, usefulBytes)/megabyte*megabyte)
	// The server then keeps its segments. min_wal_size creates none, so those of the first cycle must not be filled with zeros.
	prepared.MinWalBytes, prepared.ZeroesSegments = max(current.GetMinWalBytes(), prepared.GetMaxWalBytes()), false
	// The WAL's volume starts the checkpoints, also at half of the full rate.
	cycleSeconds := 2 * float64(prepared.GetMaxWalBytes()) / (1 + prepared.GetCompletionTarget()) / throttle.DefaultWALRate
	prepared.CheckpointTimeoutSeconds = max(current.GetCheckpointTimeoutSeconds(), min(int64(cycleSeconds), maxCheckpointSeconds))
	return prepared
}

func listSettingChanges(current, prepared *cellshiftv1.WalSettings) []*cellshiftv1.SettingChange {
	formatSettings := func(settings *cellshiftv1.WalSettings) []*cellshiftv1.SettingChange {
		return []*cellshiftv1.SettingChange{
			{Name: "max_wal_size", Value: fmt.Sprintf("%dMB", settings.GetMaxWalBytes()>>20)},
			{Name: "min_wal_size", Value: fmt.Sprintf("%dMB", settings.GetMinWalBytes()>>20)},
			{Name: "wal_init_zero", Value: strconv.FormatBool(settings.GetZeroesSegments())},
			{Name: "checkpoint_timeout", Value: fmt.Sprintf("%ds", settings.GetCheckpointTimeoutSeconds())},
			{Name: "checkpoint_completion_target", Value: fmt.Sprint(settings.GetCompletionTarget())},
			{Name: "backend_flush_after", Value: fmt.Sprint(settings.GetFlushAfterPages())},
			{Name: "wal_compression", Value: settings.GetCompression()},
		}
	}
	unchanged := formatSettings(current)
	return slices.DeleteFunc(formatSettings(prepared), func(change *cellshiftv1.SettingChange) bool {
		return slices.ContainsFunc(unchanged, func(other *cellshiftv1.SettingChange) bool { return proto.Equal(change, other) })
	})
}

// getSteadySeconds returns the duration of a move at the default budget, into a target with settings.
func getSteadySeconds(plan *cellshiftv1.Plan, settings *cellshiftv1.WalSettings) float64 {
	// With checksums, autovacuum logs an image of each copied page.
	walBytes := plan.GetTargetWalBytes() + plan.GetBytes()
	copySeconds := max(float64(plan.GetBytes())/throttle.DefaultBytesPerSecond, float64(walBytes)/throttle.GetMaxWALRate(settings))
	return max(plan.GetEstimatedSeconds(), minFixedSeconds+copySeconds)
}
