package router

import (
	"slices"
	"strings"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5/pgconn"

	"github.com/cellshift/cellshift/internal/router/pool"
	"github.com/cellshift/cellshift/internal/router/wire"
	"github.com/cellshift/cellshift/internal/schema/cellcode"
	"github.com/cellshift/cellshift/internal/schema/sqlscan"
)

// reopenIfChanged returns backend, or a new one if its process has state of another client that this one can see and no reset undoes.
// After an error, the session holds neither.
func (a *attacher) reopenIfChanged(backend *pool.Backend) (*pool.Backend, error) {
	statementNames := &a.router.pools.NullableSettingNames
	hasForeignSetting, err := backend.HasForeignSetting(a.settings.current, statementNames)
	switch {
	case err != nil:
		backend.Discard()
		return nil, err
	case hasForeignSetting || a.wait.needsNewBackend || a.needsLoginState && !backend.HasLoginState() ||
		backend.NeedsHandOver() && a.state.isApplicationIn(&a.router.unknownSettingReaders) && backend.MayHaveForeignSetting(a.settings.current):
		return backend.Reopen(statementNames)
	default:
		return backend, nil
	}
}

// recordNullableSettings must precede the attachment of a backend for sql.
func (e *exchange) recordNullableSettings(info *sqlscan.Statement, sql string) {
	if len(info.ReadSettings) > 0 {
		e.router.pools.NullableSettingNames.AddNames(sqlscan.FindNullableSettings(e.settings.maskText(sql), e.settings.parameters.HasBackslashEscapes, nil).Names)
	}
}

// recordAssignedSettings precedes a statement that can define custom settings. sql is masked, and effects are those of its calls.
func (a *attacher) recordAssignedSettings(info *sqlscan.Statement, sql string, arguments []byte, effects cellcode.CallEffects) {
	var names []string
	assigns := info.Flags.Has(sqlscan.FlagLocal | sqlscan.FlagChangesSettings)
	if assigns {
		names = sqlscan.AppendSettingNames(sqlscan.ListAssignedSettings(sql, a.settings.parameters.HasBackslashEscapes), strings.Join(listParameterSettings(info, arguments), " "))
		if !info.Flags.Has(sqlscan.FlagConditional) && info.Kind != sqlscan.KindOther {
			a.state.poolClient.RecordAssignedSettings(names...)
		}
		// RESET defines a setting too.
		names = sqlscan.AppendSettingNames(names, info.Argument)
	}
	// ListAssignedSettings reads neither a block nor the SET clause of DDL.
	isOther := info.Kind == sqlscan.KindOther || info.Kind == sqlscan.KindStandalone
	a.backend.RecordPossibleSettings(names, effects.MayDefineSetting || assigns && isOther ||
		info.Flags.Has(sqlscan.FlagComputesSettingName|sqlscan.FlagTakesSessionLock|sqlscan.FlagChangesCatalog))
}

// checkSettingReads keeps a statement from reading an empty string, instead of NULL or an error, because of an earlier client of its backend.
// It covers the settings that the hand-over has not checked. sql is masked, and effects are those of its calls.
func (a *attacher) checkSettingReads(info *sqlscan.Statement, sql string, arguments []byte, effects cellcode.CallEffects) error {
	a.recordAssignedSettings(info, sql, arguments, effects)
	var reads sqlscan.NullableSettings
	switch {
	case !info.Kind.AccessesData() && len(info.ReadSettings) == 0:
		return nil
	case !info.Kind.AccessesData():
		// This is SHOW.
		reads.RequiredNames = slices.DeleteFunc(slices.Clone(info.ReadSettings), sqlscan.IsOwnSetting)
	case len(info.ReadSettings) > 0 || info.Flags.Has(sqlscan.FlagReadsComputedSetting):
		reads = sqlscan.FindNullableSettings(sql, a.settings.parameters.HasBackslashEscapes, listParameters(arguments))
	}
	if reads.HasUnknownName || effects.ReadsUnknownSetting {
		a.state.addApplicationTo(&a.router.unknownSettingReaders)
		if a.backend.MayHaveForeignSetting(a.settings.current) {
			return a.leaveSharedBackend()
		}
	}
	for _, name := range reads.RequiredNames {
		// Most such names are an extension's, for which no hand-over should ask.
		if a.backend.MayHaveDefined(name) {
			reads.Names = append(reads.Names, name)
		}
	}
	names := a.backend.ListUncheckedSettings(reads.Names, a.settings.current)
	if len(names) == 0 {
		return nil
	}
	a.router.pools.NullableSettingNames.AddNames(reads.Names)
	return a.probeSettings(names)
}

// probeSettings asks the backend whether an earlier client has defined one of names.
func (a *attacher) probeSettings(names []string) error {
	if err := a.receiveResponses(); err != nil {
		return err
	}
	// Without a Sync, the probe would begin a transaction that a later Query does not commit.
	wasSynchronized := a.isSynchronized
	if !wasSynchronized && a.requestAttempt.isReplayable() {
		return a.leaveSharedBackend()
	}
	a.requestAttempt.settingRows = nil
	a.sendInternal(pool.SettingProbe, wire.AppendBinaryArguments(nil, []byte(strings.Join(names, " "))), originSettingProbe)
	if wasSynchronized {
		a.sendSync()
	}
	if err := a.receiveResponses(); err != nil || !a.backend.RecordSettingProbe(names, a.requestAttempt.settingRows) {
		return err
	}
	return a.leaveSharedBackend()
}

// leaveSharedBackend repeats the request on a new server process, or fails its statement.
func (a *attacher) leaveSharedBackend() error {
	const message = "the statement reads a custom setting that another client has defined, or can have, on this pooled connection"
	if err := a.receiveResponses(); err != nil {
		return err
	}
	switch {
	case a.requestAttempt.isReplayable():
		return a.scheduleRetry(retry{reason: retryOnNewBackend})
	case a.isPinned:
		return a.failStatement(addHint(newError(pgerrcode.ObjectNotInPrerequisiteState, message),
			"Read it as NULLIF(current_setting(name, true), ''), or before the session creates state that pins it."))
	default:
		a.hasForeignSetting = true
		return a.failStatement(addHint(newError(pgerrcode.SerializationFailure, message), "Retry the transaction, or read it as NULLIF(current_setting(name, true), '')."))
	}
}

// isTempBuffersRefusal reports that temp_buffers cannot change because the server's process has used a temporary table. An invalid value has no detail.
func isTempBuffersRefusal(failure *pgconn.PgError) bool {
	return failure.Code == pgerrcode.InvalidParameterValue && strings.Contains(failure.Detail, "temp_buffers")
}
