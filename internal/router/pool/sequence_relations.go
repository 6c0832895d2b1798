package pool

import (
	"regexp"
	"strings"

	"github.com/cellshift/cellshift/internal/router/sqlscan"
)

const (
	// schemaSeparator is the one of tenancy.SequenceRules.FormatReadPattern.
	schemaSeparator = "\x01"

	// sequenceViewsSQL returns the OIDs of the views whose own definition reads the position of a sequence.
	sequenceViewsSQL = `SELECT ev_class FROM rules
		WHERE ev_action::text ~ format(':(relkind S|relid %s|funcid %s) ', 'pg_sequences'::regclass::oid, 'pg_sequence_last_value'::regproc::oid)`
	// sequenceRelationsSQL is a FROM item for the sequences, and for the views that read one directly or through other views.
	sequenceRelationsSQL = `pg_class JOIN pg_namespace ON pg_namespace.oid = relnamespace AND relpersistence <> 't' AND nspname NOT IN ('cellshift', 'cellshift_admin')
		WHERE relkind = 'S' OR relkind = 'v' AND pg_class.oid IN (WITH RECURSIVE readers AS (` + sequenceViewsSQL + ` UNION SELECT rules.ev_class
			FROM readers JOIN pg_depend ON refclassid = 'pg_class'::regclass AND refobjid = readers.ev_class AND classid = 'pg_rewrite'::regclass
			JOIN rules ON rules.oid = objid) TABLE readers)`
)

// sequenceRelations are the relations that show the position of a sequence. The zero value has none.
type sequenceRelations struct {
	// tenantPattern is nil unless tenants have their own sequences.
	tenantPattern *regexp.Regexp
	// others has each name with and without its schema.
	others map[sqlscan.RelationName]bool
}

// newSequenceRelations takes the rows of codeSQL.
func newSequenceRelations(rows [][]string) sequenceRelations {
	relations := sequenceRelations{others: map[sqlscan.RelationName]bool{}}
	for _, row := range rows {
		if row[1] == tenantSequenceMarker {
			// A byte that is not UTF-8 matches the replacement character. The result is nil for a comment that is not the fence's.
			relations.tenantPattern, _ = regexp.Compile(string([]rune(row[2])))
		}
	}
	for _, row := range rows {
		if row[1] != sequenceRelationMarker {
			continue
		}
		schema, name, _ := strings.Cut(row[2], schemaSeparator)
		if qualified := (sqlscan.RelationName{Schema: schema, Name: name}); !relations.isTenantSequence(qualified) {
			relations.others[qualified], relations.others[sqlscan.RelationName{Name: name}] = true, true
		}
	}
	return relations
}

func (r sequenceRelations) isTenantSequence(relation sqlscan.RelationName) bool {
	return r.tenantPattern != nil && r.tenantPattern.MatchString(relation.Schema+schemaSeparator+relation.Name)
}

func (r sequenceRelations) hasRelation(relation sqlscan.RelationName) bool {
	return r.others[relation] || r.isTenantSequence(relation)
}

// NamesTenantSequence reports whether sql can read a tenant's own sequence as a relation.
func (c *StateCatalog) NamesTenantSequence(sql string, hasBackslashEscapes bool) bool {
	relations := c.code.Load().sequenceRelations
	return relations.tenantPattern != nil && sqlscan.HasReadRelation(sql, hasBackslashEscapes, relations.isTenantSequence)
}

// NamesSequenceRelation reports whether sql can read any sequence as a relation, or a view of one.
func (c *StateCatalog) NamesSequenceRelation(sql string, hasBackslashEscapes bool) bool {
	return sqlscan.HasReadRelation(sql, hasBackslashEscapes, c.code.Load().sequenceRelations.hasRelation)
}
