// Package indexbuild defers the secondary indexes of empty tables until a move has loaded them.
//
// A deferred index is replaced by a placeholder: an index with the same name, definition,
// tablespace, comment and statistics targets, and a predicate that no row satisfies. The
// catalog is therefore the only record. A crash cannot lose it, and a migration that renames
// or drops the index, its table or its columns changes the placeholder in the same way.
package indexbuild

import (
	"context"
	"fmt"
	"strings"

	"github.com/jackc/pgx/v5"

	"github.com/cellshift/cellshift/internal/pg"
	"github.com/cellshift/cellshift/internal/schema/catalog"
)

const (
	// markerCondition finds the bytes of "cellshift deferred" in a stored predicate, which locks no table.
	markerCondition = `strpos(i.indpred::text, '99 101 108 108 115 104 105 102 116 32 100 101 102 101 114 114 101 100') > 0`
	// replacementPrefix and an index's OID name its replacement until the two are swapped.
	replacementPrefix    = "cellshift_index_"
	replacementCondition = "c.relname ~ '^" + replacementPrefix + "[0-9]+$'"
)

// index is one row of indexSQL.
type index struct {
	OID, TableOID       uint32
	Schema, Name, Table string
	// Definition is the CREATE INDEX statement from ON to the end, with the predicate.
	Definition, Predicate, Tablespace string
	// Columns has the key columns, with "" for an expression.
	Columns []string
	// Attributes has the statements that apply the comment and statistics targets to the index called Name.
	Attributes []string
	// IsDeferrable is false if the index enforces something, or has a property that a placeholder cannot have.
	IsDeferrable bool
	// ServesLookups is true for a valid B-tree of all rows.
	ServesLookups bool
	// HasReplacement is true if the index is built, and only the swap remains.
	HasReplacement bool
}

// A user's function is excluded because it can depend on search_path, which CREATE INDEX restricts.
const indexSQL = `
	SELECT c.oid, i.indrelid, n.nspname, c.relname, i.indrelid::regclass::text,
		substr(pg_get_indexdef(c.oid), length('CREATE INDEX ' || quote_ident(c.relname)) + 2),
		coalesce(pg_get_expr(i.indpred, i.indrelid), ''),
		(SELECT spcname FROM pg_tablespace, pg_database d WHERE datname = current_database() AND pg_tablespace.oid = coalesce(nullif(c.reltablespace, 0), d.dattablespace)),
		ARRAY(SELECT coalesce((SELECT attname::text FROM pg_attribute WHERE attrelid = i.indrelid AND attnum = i.indkey[k]), '')
			FROM generate_series(0, i.indnkeyatts - 1) k ORDER BY k),
		ARRAY(SELECT format('COMMENT ON INDEX %I.%I IS %L', n.nspname, c.relname, description)
			FROM pg_description WHERE objoid = c.oid AND classoid = 'pg_class'::regclass
			UNION ALL SELECT format('ALTER INDEX %I.%I ALTER %s SET STATISTICS %s', n.nspname, c.relname, attnum, attstattarget)
			FROM pg_attribute WHERE attrelid = c.oid AND attstattarget >= 0),
		i.indisvalid AND NOT (i.indisunique OR i.indisexclusion OR i.indisclustered OR c.relispartition) AND c.relkind = 'i'
			AND NOT EXISTS (SELECT FROM pg_depend WHERE refclassid = 'pg_class'::regclass AND refobjid = c.oid)
			AND NOT EXISTS (SELECT FROM pg_depend WHERE classid = 'pg_class'::regclass AND objid = c.oid
				AND refclassid IN ('pg_proc'::regclass, 'pg_extension'::regclass, 'pg_constraint'::regclass)),
		i.indisvalid AND i.indpred IS NULL AND c.relam = (SELECT oid FROM pg_am WHERE amname = 'btree'),
		EXISTS (SELECT FROM pg_index JOIN pg_class ON oid = indexrelid WHERE indrelid = i.indrelid AND indisvalid AND relname = '` + replacementPrefix + `' || c.oid::text)
	FROM pg_index i JOIN pg_class c ON c.oid = i.indexrelid JOIN pg_namespace n ON n.oid = c.relnamespace
	WHERE `

// listIndexes returns the indexes that satisfy condition, those of the largest tables first.
func listIndexes(ctx context.Context, querier pg.Querier, condition string) ([]index, error) {
	rows, _ := querier.Query(ctx, indexSQL+condition+" ORDER BY pg_relation_size(i.indrelid) DESC, c.oid", pgx.QueryExecModeExec)
	indexes, err := pgx.CollectRows(rows, pgx.RowToStructByPos[index])
	if err != nil {
		return nil, fmt.Errorf("list indexes: %w", err)
	}
	return indexes, nil
}

// getOriginalPredicate returns the predicate without the marker, and whether the index is a placeholder.
func (index index) getOriginalPredicate() (predicate string, isPlaceholder bool) {
	if rest, found := strings.CutPrefix(index.Predicate, "("+catalog.DeferredIndexMarker+" AND "); found {
		return "(" + rest, true
	}
	if index.Predicate == catalog.DeferredIndexMarker {
		return "", true
	}
	return index.Predicate, false
}

func (index index) getReplacementName() string { return fmt.Sprint(replacementPrefix, index.OID) }

// getCreateSQL returns the statement that creates the replacement, which differs only in its predicate.
func (index index) getCreateSQL(modifier, predicate string) string {
	statement := fmt.Sprintf("CREATE INDEX %s %s %s TABLESPACE %s", modifier, index.getReplacementName(),
		strings.TrimSuffix(index.Definition, " WHERE "+index.Predicate), pg.QuoteIdentifier(index.Tablespace))
	if predicate != "" {
		statement += " WHERE " + predicate
	}
	return statement
}

// getSwapSQL returns the statements that give the replacement the index's name and attributes.
func (index index) getSwapSQL() string {
	return fmt.Sprintf("DROP INDEX %s; ALTER INDEX %s RENAME TO %s; %s", pg.QuoteIdentifier(index.Schema, index.Name),
		pg.QuoteIdentifier(index.Schema, index.getReplacementName()), pg.QuoteIdentifier(index.Name), strings.Join(index.Attributes, ";"))
}
