package idrange

import (
	"context"
	"fmt"
	"math"
	"regexp"
	"slices"

	"github.com/jackc/pgx/v5"

	"github.com/cellshift/cellshift/internal/domain"
	"github.com/cellshift/cellshift/internal/pg"
	"github.com/cellshift/cellshift/internal/tenancy"
)

// formattingCodeSQL returns the views, trigger functions and expression indexes that use the columns in $1 and $2, and with the index -1, all functions that call nextval.
const formattingCodeSQL = `
WITH carrier AS (
    SELECT carrier_index - 1 AS carrier_index, attrelid, attnum FROM unnest(` + tableOIDsSQL + `, $2::name[]) WITH ORDINALITY AS listed(table_oid, column_name, carrier_index)
    JOIN pg_attribute ON (attrelid, attname) = (table_oid, column_name)
), code(carrier_index, class_oid, object_oid) AS (
    SELECT carrier_index, 'pg_class'::regclass, coalesce(ev_class, indexrelid)
    FROM carrier JOIN pg_depend ON refclassid = 'pg_class'::regclass AND (refobjid, refobjsubid) = (attrelid, attnum)
    LEFT JOIN pg_rewrite ON classid = 'pg_rewrite'::regclass AND pg_rewrite.oid = objid AND ev_type = '1'
    LEFT JOIN pg_index ON classid = 'pg_class'::regclass AND indexrelid = objid AND indexprs IS NOT NULL
    WHERE coalesce(ev_class, indexrelid) IS NOT NULL
    UNION SELECT carrier_index, 'pg_proc'::regclass, tgfoid FROM carrier JOIN pg_trigger ON tgrelid = attrelid AND NOT tgisinternal
    UNION SELECT -1, 'pg_proc'::regclass, oid FROM pg_proc WHERE oid >= 16384 AND prosrc ~* 'nextval|currval'
)
SELECT carrier_index, type || ' ' || identity,
    coalesce(CASE type WHEN 'index' THEN pg_get_indexdef(object_oid) WHEN 'function' THEN (SELECT prosrc FROM pg_proc WHERE oid = object_oid) ELSE pg_get_viewdef(object_oid) END, '')
FROM code, pg_identify_object(class_oid, object_oid, 0) WHERE schema <> 'cellshift'`

const formattingCallSyntax = `(?i)\b(lpad|to_char)\s*\((cast|[\s(])*`

var (
	literalPattern = regexp.MustCompile(`'([^']|'')*'`)
	// losslessTokenPattern matches the casts and calls that accept a number of any size.
	losslessTokenPattern = regexp.MustCompile(`::(text|character varying|bpchar|bigint|numeric|regclass)|\b(nextval|concat|concat_ws|md5|to_hex|lower|upper|COALESCE)\(`)
	widthCallPattern     = regexp.MustCompile(`\b(lpad|to_char)\(`)
	computationPattern   = regexp.MustCompile(`[\w"]\(|::|[-+*/<>^&#%]`)
)

// JumpHazard is an object that may not accept the values of a sequence's first share.
type JumpHazard struct {
	Sequence string
	// Object is a kind and a name, such as "table public.events".
	Object string
}

// ListJumpHazards returns the hazards of the new cell name. Like PlanJumps, it changes nothing.
// A sequence with its own MAXVALUE has none, nor has one that the tenancy file lists.
func ListJumpHazards(ctx context.Context, name domain.CellName, dsn domain.DSN, schema *tenancy.Schema) (hazards []JumpHazard, err error) {
	current, err := connectSurvey(ctx, name, dsn)
	if err != nil {
		return nil, err
	}
	defer pg.Close(current.conn)
	sequences, _, err := listSequences(ctx, current.conn, schema)
	if err != nil {
		return nil, fmt.Errorf("read sequences on cell %s: %w", name, err)
	}
	sequences = slices.DeleteFunc(sequences, func(state *sequence) bool {
		return state.canHaveDumpedLimits() || schema.AllowedSequenceJumps.Matches(state.name)
	})
	addHazard := func(state *sequence, object string) {
		if hazard := (JumpHazard{state.name, object}); !slices.Contains(hazards, hazard) {
			hazards = append(hazards, hazard)
		}
	}
	for _, state := range sequences {
		for _, found := range state.dependents {
			if found.isHazard() {
				addHazard(state, found.description)
			}
		}
	}
	return hazards, visitFormattingCode(ctx, current.conn, sequences, addHazard)
}

// isHazard is true unless the object accepts any value, or has a fixed limit. That of partitions advances as the application adds them, so it leaves no room for shares.
func (found dependent) isHazard() bool {
	hasLimit := found.maxValue < math.MaxInt64
	if found.kind == dependentPartition {
		return found.isSupplied || hasLimit
	}
	if !found.isSupplied {
		return false
	}
	operand := regexp.QuoteMeta(found.operand)
	rest := literalPattern.ReplaceAllString(found.expression, "")
	rest = regexp.MustCompile(`\(`+operand+` % \(?\d+\)?(::\w+)?\)`).ReplaceAllString(rest, "()")
	if found.kind == dependentCheck {
		operand = `(` + operand + `|\(` + operand + `\)::\w+)`
		rest = regexp.MustCompile(`\(`+operand+` (>=?|<>|IS) | (<=?|<>) `+operand+`\)|\(`+operand+` (<=?|=) [a-z_]\w*\)|\([a-z_]\w* (>=?|=) `+operand+`\)`).ReplaceAllString(rest, "")
		return !hasLimit && regexp.MustCompile(`(^|\W)`+operand+`(\W|$)`).MatchString(rest)
	}
	if hasLimit {
		rest = widthCallPattern.ReplaceAllString(rest, "(")
	}
	return regexp.MustCompile(`(^|\W)`+operand+`(\W|$)`).MatchString(rest) && computationPattern.MatchString(losslessTokenPattern.ReplaceAllString(rest, " "))
}

// visitFormattingCode finds the views, functions and indexes that appear to give a sequence's values a fixed width. Their text is too ambiguous to derive a limit from it.
func visitFormattingCode(ctx context.Context, q pg.Querier, sequences []*sequence, visit func(state *sequence, object string)) error {
	carriers, tableNames, columnNames := listCarriers(sequences)
	rows, _ := q.Query(ctx, formattingCodeSQL, tableNames, columnNames)
	var carrierIndex int
	var object, source string
	sequenceCallPattern := regexp.MustCompile(formattingCallSyntax + `(nextval|currval)\s*\(\s*'([^']+)'`)
	if _, err := pgx.ForEachRow(rows, []any{&carrierIndex, &object, &source}, func() error {
		if carrierIndex >= 0 {
			if found := carriers[carrierIndex]; found.isSupplied && regexp.MustCompile(formattingCallSyntax+`("?\w+"?\.)?"?`+regexp.QuoteMeta(found.name)+`\b`).MatchString(source) {
				visit(found.sequence, object)
			}
			return nil
		}
		for _, match := range sequenceCallPattern.FindAllStringSubmatch(source, -1) {
			for _, state := range sequences {
				if tenancy.Patterns([]string{match[4], "*." + match[4]}).Matches(state.name) {
					visit(state, object)
				}
			}
		}
		return nil
	}); err != nil {
		return fmt.Errorf("read the code that uses sequences: %w", err)
	}
	return nil
}
