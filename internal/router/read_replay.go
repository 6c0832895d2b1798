package router

import (
	"slices"
	"strings"
	"time"

	"github.com/cellshift/cellshift/internal/router/pool"
	"github.com/cellshift/cellshift/internal/schema/sqlscan"
)

const (
	maxSampledReadCount = 64
	maxSampledReadSize  = 16 << 10
	// readReplayPeriod is how long reads are replayed between two steps of a warm-up.
	readReplayPeriod = time.Second
	// unsampledEffects show in a query's text. The pool checks the functions that it calls.
	unsampledEffects = unrepeatableEffects | sqlscan.FlagNeedsPrimary | sqlscan.FlagChangesSettings | sqlscan.FlagMayUnpin
	// unrecordedSettingEffects give a transaction another role or search_path than its session's settings have.
	unrecordedSettingEffects = sqlscan.FlagLocal | sqlscan.FlagChangesSettings
)

// sampleRead offers a query for its replay on the move's target, while the mover asks for that. It never blocks.
func (a *attacher) sampleRead(info *sqlscan.Statement, sql string, parameterTypes []uint32, arguments []byte) {
	current := a.warmUp
	if current == nil || info.Kind != sqlscan.KindSelect || current.key.tenant != a.transaction.tenant || !current.key.tenant.GetRoute().IsWarmingCache() {
		return
	}
	if info.Flags.Has(unsampledEffects) || a.transaction.effects.Has(unrecordedSettingEffects) || len(sql)+len(arguments) > maxSampledReadSize || len(current.reads) == cap(current.reads) {
		return
	}
	sql = strings.Clone(sql)
	select {
	case current.reads <- pool.Read{
		Tenant: current.key.tenant.Key, Settings: a.settings.current, SQL: sql, ParameterTypes: slices.Clone(parameterTypes), Arguments: slices.Clone(arguments),
		Functions: sqlscan.ListCalledFunctions(a.settings.maskText(sql), a.settings.parameters.HasBackslashEscapes),
	}:
	default:
	}
}

// replayReads runs one read at a time, so that a router adds at most one request to the queue of the target's disk.
func (u *warmUp) replayReads(target *pool.Pool, replayer *pool.ReadReplayer) {
	for start := time.Now(); len(u.reads) > 0 && time.Since(start) < readReplayPeriod; {
		if read := <-u.reads; u.key.tenant.GetRoute().IsWarmingCache() {
			replayer.ReplayRead(target, read)
		}
	}
}
