package router

import (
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

// isTempBuffersRefusal reports that temp_buffers cannot change because the server's process has used a temporary table. An invalid value has no detail.
func isTempBuffersRefusal(failure *pgconn.PgError) bool {
	return failure.Code == pgerrcode.InvalidParameterValue && strings.Contains(failure.Detail, "temp_buffers")
}
