package router

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5/pgconn"

	"github.com/cellshift/cellshift/internal/domain"
	"github.com/cellshift/cellshift/internal/pg"
	"github.com/cellshift/cellshift/internal/router/pool"
	"github.com/cellshift/cellshift/internal/router/routes"
	"github.com/cellshift/cellshift/internal/router/wire"
	"github.com/cellshift/cellshift/internal/schema/sqlscan"
)

// applicationObjectSQL takes the names of relations and of functions, and returns one that leads to the application's data.
const applicationObjectSQL = `SET LOCAL search_path = pg_catalog;
	SELECT relname FROM pg_class WHERE relname = ANY (@relations@::name[])
		AND (oid >= @first_user_oid@ AND relkind NOT IN ('i', 'I', 'c') OR relname ~ '^pg_(stats|statistic|largeobject)')
	UNION ALL SELECT proname FROM pg_proc WHERE proname = ANY (@functions@::name[]) AND (proname ~ '_to_xml|^(lo_|dblink|ts_stat|ts_rewrite)'
		OR oid >= @first_user_oid@ AND NOT EXISTS (SELECT FROM pg_depend WHERE classid = 'pg_proc'::regclass AND objid = pg_proc.oid AND deptype = 'e'))
	LIMIT 1`

// tenantSelector applies what statements say about their tenant. It changes transaction.tenant only while no statement has accessed data.
type tenantSelector struct {
	*exchange
	state    *stateKeeper
	attacher *attacher
	// startupTenant is the one that a reset restores, or nil. It does not change after the login.
	startupTenant *routes.Tenant
	// allowsSessionTenant is false if only a transaction can have another tenant than startupTenant.
	allowsSessionTenant bool
}

// tenantChange is an assignment of the tenant, in any syntax.
type tenantChange struct {
	// key names the tenant. If it is empty, the change is to tenant, which can be nil.
	key     string
	tenant  *routes.Tenant
	isLocal bool
	// isLate means that an earlier statement of the same Query has needed the current tenant's cell.
	isLate  bool
	failure *pgconn.PgError
}

// setTenant serves SET cellshift.tenant.
func (s *tenantSelector) setTenant(info *sqlscan.Statement) error {
	if err := s.requireUsableTransaction(); err != nil {
		return err
	}
	change := tenantChange{key: info.Argument, isLocal: info.Flags.Has(sqlscan.FlagLocal)}
	if info.Flags.Has(sqlscan.FlagDefault) {
		change.tenant = s.startupTenant
	}
	if info.Flags.Has(sqlscan.FlagInvalidTenant) {
		change.failure = newError(pgerrcode.SyntaxError, "SET %s takes one string, number or name", sqlscan.TenantSetting)
	}
	return s.changeTenant(change)
}

// resolveTenant applies what a statement says about its tenant, and fails it if it needs one.
func (s *tenantSelector) resolveTenant(info *sqlscan.Statement, sql string, parameters boundParameters, isLate bool) error {
	s.recordNullableSettings(info, sql)
	if err := s.applyTenantComment(info, isLate); err != nil {
		return err
	}
	if err := s.applySetConfigCalls(info, parameters, isLate); err != nil {
		return err
	}
	if err := s.enterNamedTenant(info, isLate); err != nil {
		return err
	}
	if err := s.checkRestrictedQuery(info, sql); err != nil {
		return err
	}
	return s.attacher.delayLongTransaction(info, sql)
}

// applyTenantComment serves a comment that names the tenant of the statement's transaction.
func (s *tenantSelector) applyTenantComment(info *sqlscan.Statement, isLate bool) error {
	if info.Flags.Has(sqlscan.FlagEmptyTenantComment) && !s.transaction.isFailed() {
		return s.failStatement(newError(pgerrcode.SyntaxError, "the comment before the statement gives %s no key", sqlscan.TenantSetting))
	}
	if info.CommentTenant == "" || s.transaction.isFailed() {
		return nil
	}
	return s.changeTenant(tenantChange{key: info.CommentTenant, isLocal: true, isLate: isLate})
}

// applySetConfigCalls serves the calls that name the tenant, and records the names of other settings.
func (s *tenantSelector) applySetConfigCalls(info *sqlscan.Statement, parameters boundParameters, isLate bool) error {
	for _, call := range info.SetConfigCalls {
		name, hasName := parameters.resolveOperand(call.Name)
		key, hasKey := parameters.resolveOperand(call.Value)
		scope, hasScope := parameters.resolveOperand(call.IsLocal)
		change := tenantChange{key: key, isLocal: sqlscan.IsTrue(scope), isLate: isLate}
		if !strings.EqualFold(name, sqlscan.TenantSetting) {
			if !hasName && !change.isLocal {
				s.transaction.effects |= sqlscan.FlagHidesSettingName
			} else if !change.isLocal && call.Name.Parameter != 0 && isSettingName(name) {
				s.addCustomSettings([]string{strings.ToLower(name)})
			}
			continue
		}
		if !hasKey || !hasScope || info.Kind != sqlscan.KindSelect || info.Flags.Has(sqlscan.FlagConditional) {
			change.failure = addHint(newError(pgerrcode.FeatureNotSupported, "the router cannot tell which value set_config assigns to %s", sqlscan.TenantSetting),
				"Call it in the list of a SELECT without FROM, WHERE or CASE, with constants or parameters.")
		}
		if err := s.changeTenant(change); err != nil {
			return err
		}
		t := &s.transaction
		t.assignsTenantSetting = t.assignsTenantSetting || !change.isLocal
		if t.tenant != nil && key != string(t.tenant.Key) && !slices.Contains(t.tenantSpellings, key) {
			t.tenantSpellings = append(t.tenantSpellings, strings.Clone(key))
		}
	}
	return nil
}

// isSettingName reports whether a parameter's value can name a custom setting.
func isSettingName(value string) bool {
	return strings.Contains(value, ".") && !strings.ContainsRune(value, 0)
}

func (s *tenantSelector) addCustomSettings(names []string) {
	for _, name := range names {
		if t := &s.transaction; !isASCII(name) {
			// The router's queries cannot spell it under every encoding.
			t.effects |= sqlscan.FlagHidesSettingName
		} else if !slices.Contains(t.customSettings, name) {
			t.customSettings = append(t.customSettings, strings.Clone(name))
		}
	}
	s.router.pools.SettingNames.AddNames(names)
}

// changeTenant moves a transaction that has not accessed data to the new tenant's cell.
func (s *tenantSelector) changeTenant(change tenantChange) error {
	t := &s.transaction
	tenant, failure := change.tenant, change.failure
	if failure == nil && change.key != "" {
		tenant, failure = s.findTenant(change.key)
	}
	if failure == nil && !change.isLocal && tenant != s.startupTenant && !s.allowsSessionTenant {
		failure = addHint(newError(pgerrcode.ObjectNotInPrerequisiteState, "a session-level assignment of %s needs the startup option %s=on", sqlscan.TenantSetting, sessionTenantOption),
			"Connect with options='-c "+sessionTenantOption+"=on'. Behind a pooler, which would pass the tenant to its next client, use SET LOCAL or the database NAME@KEY.")
	}
	if failure != nil || tenant != t.tenant {
		if err := s.requireUsableTransaction(); err != nil {
			return err
		}
	}
	if failure == nil && tenant != t.tenant {
		failure = s.checkTenantChange(tenant, change.isLate)
	}
	if failure != nil {
		if !change.isLocal {
			t.forgetSessionTenant()
		}
		return s.failStatement(failure)
	}
	if tenant != t.tenant {
		if err := s.state.leaveBackend(); err != nil {
			return err
		}
		t.tenant, t.tenantSpellings, t.guard, s.requestAttempt.isGuarded = tenant, nil, guardState{}, false
	}
	t.namedTenant = tenant
	if !change.isLocal {
		t.pendingTenant = tenant
	}
	return nil
}

func (s *tenantSelector) checkTenantChange(tenant *routes.Tenant, isLate bool) *pgconn.PgError {
	switch {
	case s.transaction.isStarted() || isLate:
		return addHint(newError(pgerrcode.ActiveSQLTransaction, "%s cannot change in a transaction that has accessed data", sqlscan.TenantSetting),
			"COMMIT, ROLLBACK and RESET can change it too. A query string, a pipeline or a chain of transactions has one tenant.")
	case s.isPinned && tenant != nil && tenant.GetRoute().Cell != s.group.Address.Name:
		return addHint(newError(pgerrcode.ObjectNotInPrerequisiteState, "tenant %q is on another cell than the state of this session", tenant.Key),
			"Run DISCARD ALL first.")
	default:
		return nil
	}
}

func (e *exchange) findTenant(key string) (*routes.Tenant, *pgconn.PgError) {
	defer e.wait.recordWait(time.Now())
	tenant, err := e.router.routes.FindTenant(e.router.ctx, domain.TenantKey(key))
	switch {
	case errors.Is(err, routes.ErrUnknownTenant):
		return nil, addHint(newError(pgerrcode.InvalidCatalogName, "tenant %q is not registered", key),
			"Spell the key as PostgreSQL prints it. Register a new tenant with `cellshift tenant create`.")
	case errors.Is(err, routes.ErrPendingTenant):
		return nil, addHint(newError(pgerrcode.CannotConnectNow, "tenant %q is new, and the other cells have not confirmed yet that its key is unique", key), "See `cellshift cell list`.")
	case errors.As(err, new(*routes.AmbiguousTenantError)):
		return nil, newError(pgerrcode.SQLServerRejectedEstablishmentOfSQLConnection, "%s", err)
	case err != nil:
		return nil, newError(pgerrcode.CannotConnectNow, "the route of tenant %q is not cached, and the controllers are unreachable", key)
	default:
		return tenant, nil
	}
}

// checkRestrictedQuery fails a query of a restricted session, before it runs, if it names a table, view or function of the application.
func (s *tenantSelector) checkRestrictedQuery(info *sqlscan.Statement, sql string) error {
	if !s.attacher.isRestricted() || info.Kind != sqlscan.KindSelect || !info.Flags.Has(sqlscan.FlagMayReadRelation) {
		return nil
	}
	group, _, err := s.attacher.selectGroup()
	if err != nil {
		return err
	}
	relations, functions := sqlscan.ListObjectNames(s.settings.maskText(sql), s.settings.parameters.HasBackslashEscapes)
	rows, err := group.QueryPrimary(pg.FormatSQL(applicationObjectSQL, pg.Operands{
		"relations": pool.EncodeTextArray(relations), "functions": pool.EncodeTextArray(functions), "first_user_oid": fmt.Sprint(wire.FirstUserOID),
	}))
	if err != nil {
		return s.attacher.retryUnavailable(group, nil, nil, err)
	}
	if len(rows) == 0 {
		return nil
	}
	failure := newNoTenantError()
	failure.Detail = fmt.Sprintf("The query names %q.", rows[0][0])
	return s.failStatement(failure)
}
