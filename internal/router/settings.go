package router

import (
	"maps"
	"slices"

	"github.com/cellshift/cellshift/internal/router/pool"
	"github.com/cellshift/cellshift/internal/router/wire"
	"github.com/cellshift/cellshift/internal/schema/sqlscan"
)

// clientSettings are the session-level settings of a client, which follow it from one backend to the next.
type clientSettings struct {
	// startup are the values that a reset restores.
	startup *pool.Settings
	// current are the values as of the last ended transaction. Only setCurrent assigns them.
	current *pool.Settings
	// These are the values of standbySetting and scriptEditsSetting in current.
	allowsStandbyReads, allowsScriptEdits bool
	// forbidsViews means that current has restrict_nonsystem_relation_kind, as pg_dump does.
	forbidsViews bool
	// parameters are the values that the client has been told.
	parameters pool.Parameters
}

func (c *clientSettings) setCurrent(settings *pool.Settings) {
	c.current, c.forbidsViews = settings, settings.Values["restrict_nonsystem_relation_kind"] != ""
	c.allowsStandbyReads, c.allowsScriptEdits = sqlscan.IsTrue(settings.Values[standbySetting]), sqlscan.IsTrue(settings.Values[scriptEditsSetting])
}

// reportParameters tells the client the values that differ from those it knows.
func (c *clientSettings) reportParameters(client *clientConn, current pool.Parameters) {
	if current.Hash == c.parameters.Hash {
		return
	}
	for name, value := range current.Values {
		if known, ok := c.parameters.Values[name]; !ok || known != value {
			c.parameters.Set(name, value)
			client.Output = wire.AppendText(client.Output, wire.ParameterStatus, name+"\x00"+value)
		}
	}
}

// maskText returns sql in a form that the scanner can split under the client's encoding.
func (c *clientSettings) maskText(sql string) string {
	return sqlscan.MaskTrailingBytes(sql, c.parameters.ClientEncoding)
}

// newInternalStatement returns a statement without parameters that only the router binds.
func (c *clientSettings) newInternalStatement(sql string) *pool.Statement {
	created := &pool.Statement{SQL: sql}
	created.AssignName(pool.InternalScope + c.current.Scope)
	return created
}

// formatStartupAssignments returns the statements that must follow one which can reset settings. group is that of its backend, if it accesses data.
// On a direct connection they return to the client's startup values, but a backend was opened without those.
func (c *clientSettings) formatStartupAssignments(group *pool.Group, info *sqlscan.Statement, sql string) []string {
	if len(c.startup.Values) == 0 {
		return nil
	}
	if info.Kind.AccessesData() {
		values := c.selectStartupValues(findCallEffects(group, info, c.maskText(sql), c.parameters.HasBackslashEscapes).ResetSettings, false)
		// An empty value that the client has assigned looks like a reset one.
		maps.DeleteFunc(values, func(name, _ string) bool {
			return c.current.Values[name] == "" || name == "role" && c.current.Values[name] == "none"
		})
		if len(values) == 0 {
			return nil
		}
		return []string{pool.FormatRestoration(values)}
	}
	if info.Argument == "" || info.Kind != sqlscan.KindSetup && info.Kind != sqlscan.KindSession {
		return nil
	}
	values := c.selectStartupValues([]string{info.Argument}, info.Kind == sqlscan.KindSession)
	return pool.FormatSetStatements(values, info.Flags.Has(sqlscan.FlagLocal))
}

// selectStartupValues returns those of resetNames. RESET ALL leaves the role and the session's user, and DISCARD ALL does not.
func (c *clientSettings) selectStartupValues(resetNames []string, isDiscard bool) map[string]string {
	if len(resetNames) == 0 {
		return nil
	}
	if slices.Contains(resetNames, "session_authorization") {
		// The server then resets the role too.
		resetNames = append(slices.Clip(resetNames), "role")
	}
	values, isAll := maps.Clone(c.startup.Values), slices.Contains(resetNames, sqlscan.AllSettings)
	maps.DeleteFunc(values, func(name, _ string) bool {
		return !slices.Contains(resetNames, name) && (!isAll || !isDiscard && (name == "role" || name == "session_authorization"))
	})
	return values
}
