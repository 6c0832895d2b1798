package cellcode

import (
	"regexp"
	"strings"

	"github.com/cellshift/cellshift/internal/schema/sqlscan"
)

const (
	// schemaSeparator is the one of tenancy.SequenceRules.FormatReadPattern.
	schemaSeparator = "\x01"

	// sequenceViewsSQL returns the OIDs of the views whose own definition reads the position of a sequence.
	sequenceViewsSQL = `SELECT ev_class FROM rules
		WHERE ev_action::text ~ format(':(relkind S|relid %s|funcid %s) ', 'pg_sequences'::regclass::oid, 'pg_sequence_last_value'::regproc::oid)`
)

// sequenceRelationsSQL is a FROM item for the sequences, and for the views that read one directly or through other views.
var sequenceRelationsSQL = applicationRelationsSQL + ` WHERE relkind = 'S' OR ` + formatViewCondition(sequenceViewsSQL)

// SequenceRelations are the relations that show the position of a sequence. The zero value has none.
type SequenceRelations struct {
	// TenantPattern is empty unless tenants have their own sequences.
	TenantPattern string
	// Others has each name with and without its schema.
	Others map[sqlscan.RelationName]bool

	tenantExpression *regexp.Regexp
}

// newSequenceRelations takes the rows of codeSQL.
func newSequenceRelations(rows [][]string) SequenceRelations {
	relations := SequenceRelations{Others: map[sqlscan.RelationName]bool{}}
	for _, row := range rows {
		if row[1] == tenantSequenceMarker {
			// A byte that is not UTF-8 matches the replacement character.
			relations.TenantPattern = string([]rune(row[2]))
		}
	}
	relations.compilePattern()
	for _, row := range rows {
		if row[1] != sequenceRelationMarker {
			continue
		}
		if qualified := parseRelationName(row[2]); !relations.IsTenantSequence(qualified) {
			relations.Others[qualified], relations.Others[sqlscan.RelationName{Name: qualified.Name}] = true, true
		}
	}
	return relations
}

func (r *SequenceRelations) compilePattern() {
	if r.TenantPattern != "" {
		r.tenantExpression, _ = regexp.Compile(r.TenantPattern) // The result is nil for a comment that is not the fence's.
	}
}

func parseRelationName(text string) sqlscan.RelationName {
	schema, name, _ := strings.Cut(text, schemaSeparator)
	return sqlscan.RelationName{Schema: schema, Name: name}
}

// IsTenantSequence reports whether relation is a tenant's own sequence.
func (r *SequenceRelations) IsTenantSequence(relation sqlscan.RelationName) bool {
	return r.tenantExpression != nil && r.tenantExpression.MatchString(relation.Schema+schemaSeparator+relation.Name)
}

// HasRelation reports whether relation is any sequence, or a view of one.
func (r *SequenceRelations) HasRelation(relation sqlscan.RelationName) bool {
	return r.Others[relation] || r.IsTenantSequence(relation)
}
