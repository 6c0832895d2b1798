package router

import (
	"encoding/binary"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/jackc/pgerrcode"

	"github.com/cellshift/cellshift/internal/router/pool"
	"github.com/cellshift/cellshift/internal/router/wire"
	"github.com/cellshift/cellshift/internal/schema/sqlscan"
)

var unknownCastPattern = regexp.MustCompile(`(?i)(::|\bas\s)\s*(pg_catalog\.)?"?unknown\b`)

// statement is a client's prepared statement. Its parameter types have the OIDs that the client knows.
type statement struct {
	pool.Statement
	info *sqlscan.Statement
	// isFromSQL means that PREPARE has created the statement, which therefore exists only on the session's backend.
	isFromSQL bool
	// hasRun is set for the unnamed statement.
	hasRun bool
	// settings are the session's at Parse, or nil if no other client may share the statement.
	settings *pool.Settings
	// dependsOnSettings means that a constant of a shared statement can be a date, a time, an interval or money.
	dependsOnSettings bool
	// catalogQuery is nil for any other statement.
	catalogQuery *catalogQuery
	// columns is nil unless a result column can contain the OID of a user-defined type. isDescribed means that a Describe has been sent.
	columns     *resultColumns
	isDescribed bool
	// resultFormats are those of the last Bind to the unnamed portal.
	resultFormats wire.Formats
	// warmedFor is the warm-up that already knows the statement.
	warmedFor *warmUp
}

// namespace maps the names of statements, or of portals, to statements.
type namespace struct {
	unnamed *statement
	named   map[string]*statement
	// namedSize is the approximate memory of named, in bytes.
	namedSize int
}

func (n *namespace) getStatement(name []byte) *statement {
	if len(name) == 0 {
		return n.unnamed
	}
	return n.named[string(name)]
}

// setStatement removes the name if value is nil.
func (n *namespace) setStatement(name string, value *statement) {
	if name == "" {
		n.unnamed = value
		return
	}
	n.namedSize += value.getSize(name) - n.named[name].getSize(name)
	switch {
	case value == nil:
		delete(n.named, name)
	case n.named == nil:
		n.named = map[string]*statement{name: value}
	default:
		n.named[name] = value
	}
}

func (n *namespace) removeAll() {
	n.unnamed = nil
	n.removeNamed()
}

func (n *namespace) removeNamed() {
	clear(n.named)
	n.namedSize = 0
}

// getSize returns 0 for nil.
func (c *statement) getSize(name string) int {
	if c == nil {
		return 0
	}
	return len(name) + len(c.SQL) + statementOverhead
}

// statementChange is an entry of the undo log. Statements change when a message is
// translated, since later messages refer to them, but the message can still fail or be replayed.
type statementChange struct {
	name     string
	previous *statement
}

func (e *exchange) replaceStatement(name string, value *statement) {
	e.undoLog = append(e.undoLog, statementChange{name, e.statements.getStatement([]byte(name))})
	e.statements.setStatement(name, value)
}

func (e *exchange) undoStatementChanges(length int) {
	length = min(length, len(e.undoLog))
	for _, change := range slices.Backward(e.undoLog[length:]) {
		e.statements.setStatement(change.name, change.previous)
	}
	e.undoLog = e.undoLog[:length]
}

func (tr *translator) newStatement(sql []byte, parameterTypes []uint32, isNamed bool) *statement {
	text := tr.findStatementText(sql)
	created := &statement{Statement: pool.Statement{SQL: text.sql, ParameterTypes: parameterTypes}, info: &text.info, catalogQuery: tr.findCatalogQuery(&text.info, text.sql), isDescribed: isNamed}
	if isNamed {
		switch {
		case created.info.Flags.Has(sqlscan.FlagHasRelativeTime):
			created.AssignName(tr.getPrivateScope() + time.Now().String())
		case created.hasUserTypes() || created.hasTypeNumbers() || tr.hasUnrecordedSettings() || tr.transaction.effects.Has(sqlscan.FlagMayUnpin):
			// The numbers of types are translated for this client, and uncommitted settings and DDL exist only on this backend.
			created.AssignName(tr.getPrivateScope())
		default:
			created.settings = tr.settings.current
			created.dependsOnSettings = slices.ContainsFunc(sqlscan.ListStrings(tr.settings.maskText(text.sql), tr.settings.parameters.HasBackslashEscapes),
				func(constant string) bool { return strings.ContainsAny(constant, "0123456789") })
			created.AssignName(tr.settings.current.Scope)
		}
	}
	return created
}

// getPrivateScope returns a scope of statements that no other client shares.
func (tr *translator) getPrivateScope() string {
	return tr.settings.current.Scope + strconv.FormatUint(uint64(tr.cancel.processID), 10)
}

func (tr *translator) hasUnrecordedSettings() bool {
	return tr.isPinned || tr.transaction.effects.Has(sqlscan.FlagChangesSettings|sqlscan.FlagLocal)
}

func (c *statement) hasUserTypes() bool {
	return slices.ContainsFunc(c.ParameterTypes, func(oid uint32) bool { return oid >= wire.FirstUserOID })
}

// sendParse prepares a client's statement on the backend. source says whether the client sees ParseComplete.
// The result is nil for an unnamed statement that the client has not described.
func (tr *translator) sendParse(target *statement, source origin) *pool.Prepared {
	sql, parameterTypes := target.SQL, target.ParameterTypes
	if target.hasTypeNumbers() {
		sql = tr.translateConstants(sql)
	}
	if target.hasUserTypes() {
		parameterTypes = tr.types.translateParameters(parameterTypes)
	}
	var prepared *pool.Prepared
	if target.Name != "" {
		prepared = tr.sendPrepare(&target.Statement, sql, parameterTypes, source)
	} else {
		tr.backend.Output, tr.backend.Unnamed = wire.AppendParse(tr.backend.Output, "", sql, parameterTypes), &target.Statement
		tr.expectResponse(wire.Parse, source).parsed = &target.Statement
		if target.Signature == 0 {
			return nil
		}
		prepared = &pool.Prepared{}
	}
	tr.backend.Output = wire.AppendTargeted(tr.backend.Output, wire.Describe, wire.TargetStatement, target.Name)
	description := tr.expectResponse(wire.Describe, originRouter)
	description.statement, description.prepared, description.parsed = target, prepared, &target.Statement
	return prepared
}

// ensurePrepared makes the backend hold the statement, with the description that the client was given.
func (tr *translator) ensurePrepared(target *statement) error {
	if target.isFromSQL {
		return nil
	}
	if target.Name == "" {
		if tr.backend.Unnamed == &target.Statement {
			return nil
		}
		return tr.repeatParse(target)
	}
	if tr.attacher.warmUp != target.warmedFor {
		tr.attacher.addToWarmUp(target)
	}
	prepared := tr.backend.FindPrepared(target.Name)
	hasOtherSettings := target.settings != nil && (target.settings.Scope != tr.settings.current.Scope || tr.hasUnrecordedSettings())
	if prepared != nil && tr.backend.CanUseInstance(prepared, &target.Statement) {
		if hasOtherSettings && target.dependsOnSettings {
			// After an invalidation, Bind converts the constants again.
			prepared.Source, prepared.IsExclusive = &target.Statement, true
		}
		return nil
	}
	if hasOtherSettings {
		// Parsing converts constants under the current settings, which the shared name no longer describes.
		target.settings = nil
		target.AssignName(tr.getPrivateScope())
	}
	return tr.repeatParse(target)
}

// repeatParse prepares target on a backend that lacks it, and fails if its types differ there from those that were described first.
func (tr *translator) repeatParse(target *statement) error {
	prepared := tr.sendParse(target, originRouter)
	if prepared == nil {
		return nil
	}
	if err := tr.receiveResponses(); err != nil {
		return err
	}
	if prepared.Signature != target.Signature {
		prepared.Source, tr.backend.Unnamed = nil, nil
		// Drivers recognize this error, which the server reports in the same case, and prepare the statement again.
		failure := newError(pgerrcode.FeatureNotSupported, "cached plan must not change result type")
		failure.Routine = "RevalidateCachedQuery"
		return tr.failStatement(failure)
	}
	return nil
}

// recordDescription handles a response to the Describe that follows a Parse in sendParse, or to the client's first Describe of an unnamed statement.
func (c *statement) recordDescription(prepared *pool.Prepared, description wire.Message, types *typeTranslator) {
	prepared.Signature = prepared.Signature.Extend(description, types.translateForClient)
	switch {
	case c.Signature != 0:
	case description.GetType() != wire.ParameterDescription:
		c.Signature = prepared.Signature
	case strings.Contains(strings.ToLower(c.SQL), "unknown") && unknownCastPattern.MatchString(c.SQL):
		// The server describes such a parameter as text, but cannot cast one that is declared so. The signature still shows another type.
	default:
		// The client encodes its values for these types, so other backends must not infer different ones.
		index := 0
		for _, field := range description.IterateTypes() {
			if index == len(c.ParameterTypes) {
				c.ParameterTypes = append(c.ParameterTypes, 0)
			}
			if oid := binary.BigEndian.Uint32(field); c.ParameterTypes[index] == 0 && oid < wire.FirstUserOID {
				c.ParameterTypes[index] = oid
			}
			index++
		}
	}
}
