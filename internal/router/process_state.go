package router

import (
	"slices"
	"strings"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5/pgconn"

	"github.com/cellshift/cellshift/internal/router/pool"
	"github.com/cellshift/cellshift/internal/router/sqlscan"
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
	case hasForeignSetting || a.wait.needsNewBackend:
		return backend.Reopen(statementNames)
	default:
		return backend, nil
	}
}

// recordNullableSettings must precede the attachment of a backend for sql.
func (e *exchange) recordNullableSettings(info *sqlscan.Statement, sql string) {
	if len(info.ReadSettings) > 0 {
		e.router.pools.NullableSettingNames.AddNames(sqlscan.ListNullableSettings(e.settings.maskText(sql), e.settings.parameters.HasBackslashEscapes))
	}
}

// admitSettingReads covers a setting that was not known to be read when the backend was handed over. sql is masked.
func (a *attacher) admitSettingReads(info *sqlscan.Statement, sql string) error {
	if info.Flags.Has(sqlscan.FlagLocal | sqlscan.FlagChangesSettings) {
		a.backend.RecordAssignedSettings(&a.state.poolClient, sqlscan.ListAssignedSettings(sql, a.settings.parameters.HasBackslashEscapes))
	}
	isForeign := func(name string) bool {
		return a.backend.IsAssignedByOthers(name, &a.state.poolClient, a.settings.current)
	}
	if a.isPinned || !slices.ContainsFunc(info.ReadSettings, isForeign) ||
		!slices.ContainsFunc(sqlscan.ListNullableSettings(sql, a.settings.parameters.HasBackslashEscapes), isForeign) {
		return nil
	}
	if err := a.receiveResponses(); err != nil {
		return err
	}
	if a.round.isReplayable {
		return a.scheduleRetry(retry{reason: retryOnNewBackend})
	}
	a.hasForeignSetting = true
	return a.failStatement(addHint(newError(pgerrcode.SerializationFailure, "the statement reads a custom setting that another client has defined on this pooled connection"), "Retry the transaction."))
}

// isTempBuffersRefusal reports that temp_buffers cannot change because the server's process has used a temporary table. An invalid value has no detail.
func isTempBuffersRefusal(failure *pgconn.PgError) bool {
	return failure.Code == pgerrcode.InvalidParameterValue && strings.Contains(failure.Detail, "temp_buffers")
}
