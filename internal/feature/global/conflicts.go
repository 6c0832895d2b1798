package global

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"

	"github.com/cellshift/cellshift/internal/domain"
	"github.com/cellshift/cellshift/internal/pg"
	"github.com/cellshift/cellshift/internal/tenancy"
	"github.com/cellshift/cellshift/internal/util/sliceutil"
)

// Member is a cell with a new tenancy file bound to its schema.
type Member struct {
	Name   domain.CellName
	Conn   *pgx.Conn
	Schema *tenancy.Schema
	// HasFence is false for a database that `cell add` has not changed yet.
	HasFence bool
}

// getCopiesSQL returns a FROM item with the key, tenant and owner of each row of the table with oid that is only a move's copy of a shared row.
func getCopiesSQL(oid uint32) string {
	return pg.FormatSQL(`(SELECT key, tenant, owner FROM cellshift.ownership JOIN (
		SELECT tenant, key FROM cellshift.row_assignment WHERE relation = cellshift.quote_table(@oid@)
		UNION ALL SELECT tenant, key FROM cellshift.imported_shared_row WHERE to_regclass(relation) = @oid@
	) copied USING (tenant) WHERE state IN ('importing', 'sealed')) copies`, pg.Operands{"oid": formatOID(oid)})
}

// digest is an MD5 sum that a cell has computed.
type digest [16]byte

// uniqueValue is the row that has one value of a unique index.
type uniqueValue struct {
	cell      domain.CellName
	key       rowKey
	rowDigest digest
}

// FindConflicts returns ErrConflict if replicas that are about to join have rows that cannot be merged with each other's and the
// home's: different rows with one value of a unique index. With prefersHome, rows with the same key may differ. It reads only keys and digests.
func FindConflicts(ctx context.Context, home Member, replicas []Member, prefersHome bool) error {
	var conflicts []string
	for _, table := range ListTables(home.Schema) {
		joining, err := listJoiningMembers(ctx, table.Name, home, replicas)
		if err != nil {
			return err
		}
		if len(joining) == 0 {
			continue
		}
		for _, index := range table.UniqueIndexes {
			conflict, err := findIndexConflict(ctx, table, index, append(joining, home), prefersHome)
			if err == nil && conflict == "" {
				conflict, err = findOperatorConflict(ctx, table, index, append(joining, home))
			}
			if err != nil {
				return fmt.Errorf("compare global table %s: %w", table.Name, err)
			}
			if conflict != "" {
				conflicts = append(conflicts, conflict)
				break
			}
		}
		for _, member := range joining {
			keys, err := listDeletedKeys(ctx, table, home, member)
			if err != nil {
				return fmt.Errorf("compare global table %s: %w", table.Name, err)
			}
			if len(keys) > 0 {
				conflicts = append(conflicts, fmt.Sprintf("table %s has rows on %s with keys that the home has deleted; insert them on the home, or delete them; found %d, such as %s",
					table.Name, member.Name, len(keys), formatSamples(keys)))
			}
		}
	}
	if len(conflicts) == 0 {
		return nil
	}
	remedy, err := getConflictRemedy(ctx, replicas)
	if err != nil {
		return err
	}
	return fmt.Errorf("%w: the rows of global tables cannot be merged on cell %s:\n%s\nmake each pair equal, or delete or change one of its rows%s", ErrConflict, home.Name, strings.Join(conflicts, "\n"), remedy)
}

// getConflictRemedy returns the clause that resolves all conflicts at once, or "". --prefer-home does not reach a cell that is not registered.
func getConflictRemedy(ctx context.Context, replicas []Member) (string, error) {
	member := replicas[0]
	if member.HasFence {
		return "; if rows with the same key are versions of one row and the home's is right, run `cellshift tenancy apply --prefer-home`", nil
	}
	var hasTenants bool
	if err := member.Conn.QueryRow(ctx, "SELECT EXISTS (SELECT FROM "+member.Schema.Root.GetRelation()+")").Scan(&hasTenants); err != nil || hasTenants {
		return "", err
	}
	deletions := joinItems(ListTables(member.Schema), "; ", func(table *tenancy.Table) string { return "DELETE FROM " + table.GetRelation() })
	return fmt.Sprintf("; cell %s has no tenant, so if its rows are only those of the application's installation, run there with the DSN of this command, and repeat it: "+
		"`SET session_replication_role = replica; %s`", member.Name, deletions), nil
}

// listJoiningMembers returns the replicas that have rows of their own in the table called name.
func listJoiningMembers(ctx context.Context, name tenancy.TableName, home Member, replicas []Member) (joining []Member, err error) {
	for _, member := range append(slices.Clone(replicas), home) {
		table := member.Schema.GetTable(name)
		if table == nil {
			continue
		}
		var isInstalled, isReplicated, hasRows bool
		err := member.Conn.QueryRow(ctx, `SELECT to_regclass('cellshift.global_table') IS NOT NULL, EXISTS (SELECT FROM `+table.GetRelation()+`)`).Scan(&isInstalled, &hasRows)
		if err == nil && isInstalled {
			err = member.Conn.QueryRow(ctx, `SELECT EXISTS (SELECT FROM cellshift.global_table, cellshift.global_state WHERE relation = $1::oid AND (is_home OR signature IS NOT NULL))`, table.OID).Scan(&isReplicated)
		}
		if err == nil && member.HasFence && !isReplicated {
			err = checkCopies(ctx, member, table, home.Name)
		}
		if err != nil {
			return nil, fmt.Errorf("cell %s: %w", member.Name, err)
		}
		if hasRows && !isReplicated && member.Name != home.Name {
			joining = append(joining, member)
		}
	}
	return joining, nil
}

// checkCopies refuses the rows that a move has copied while table was `shared`, unless their current version is on the home.
func checkCopies(ctx context.Context, member Member, table *tenancy.Table, home domain.CellName) error {
	var tenant *string
	err := member.Conn.QueryRow(ctx, "SELECT min(tenant) FROM "+getCopiesSQL(table.OID)+" WHERE owner <> $1 OR $2", home, member.Name == home).Scan(&tenant)
	if err == nil && tenant != nil {
		return fmt.Errorf("%w: table %s has copies of the shared rows of tenant %q, which is not on the home: run `cellshift move abort` or `cellshift move purge` first", ErrConflict, table.Name, *tenant)
	}
	return err
}

// listDeletedKeys returns the keys of member's rows that the home lacks, and of which its log has a deletion.
func listDeletedKeys(ctx context.Context, homeTable *tenancy.Table, home, member Member) (keys []rowKey, err error) {
	var hasLog bool
	if err := home.Conn.QueryRow(ctx, `SELECT to_regclass('cellshift.global_change') IS NOT NULL`).Scan(&hasLog); err != nil || !hasLog {
		return nil, err
	}
	err = home.Conn.QueryRow(ctx, `SELECT array_agg(DISTINCT key::text) FROM cellshift.global_change WHERE relation = $1::oid AND starts_with(operation, 'D')`, homeTable.OID).Scan(&keys)
	if err != nil {
		return nil, err
	}
	side, unpaired := &cellTable{Relation: homeTable.GetRelation(), Definition: newDefinition(homeTable)}, &table{}
	if keys, err = unpaired.listAbsentKeys(ctx, home.Conn, side, keys); err != nil {
		return nil, err
	}
	return queryTexts(ctx, member.Conn, unpaired.selectByReference(side, parentAlias, "true"), keys)
}

// findIndexConflict keeps the values of all members but the last in memory.
func findIndexConflict(ctx context.Context, table *tenancy.Table, index tenancy.UniqueIndex, members []Member, prefersHome bool) (description string, err error) {
	if index.Exclusion {
		return "", nil
	}
	values, conflictCount := map[digest]uniqueValue{}, 0
	var samples []string
	// unresolved has the conflicts between two replicas' rows with one key, which --prefer-home resolves only if the home has that key.
	unresolved := map[rowKey]string{}
	for memberIndex, member := range members {
		isHome := memberIndex == len(members)-1
		var valueDigest, rowDigest []byte
		var key rowKey
		rows, _ := member.Conn.Query(ctx, getUniqueValuesSQL(member, table, index, members), pgx.QueryExecModeExec) // ForEachRow reports the error.
		_, err := pgx.ForEachRow(rows, []any{&valueDigest, &key, &rowDigest}, func() error {
			if isHome {
				delete(unresolved, key)
			}
			other, exists := values[digest(valueDigest)]
			describe := func() string {
				return fmt.Sprintf("%s on %s and %s on %s", formatSamples([]rowKey{other.key}), other.cell, formatSamples([]rowKey{key}), member.Name)
			}
			switch {
			case !exists && !isHome:
				values[digest(valueDigest)] = uniqueValue{member.Name, key, digest(rowDigest)}
			case exists && other.rowDigest != digest(rowDigest) && (!prefersHome || other.key != key):
				if conflictCount++; len(samples) < maxSampleCount {
					samples = append(samples, describe())
				}
			case exists && other.rowDigest != digest(rowDigest) && !isHome:
				unresolved[key] = describe()
			}
			return nil
		})
		if err != nil {
			return "", fmt.Errorf("cell %s: %w", member.Name, err)
		}
	}
	if conflictCount += len(unresolved); conflictCount == 0 {
		return "", nil
	}
	samples = append(samples, slices.Sorted(maps.Values(unresolved))...)[:min(conflictCount, maxSampleCount)]
	return fmt.Sprintf("table %s has different rows with the same value of index %s; found %d, such as the keys %s", table.Name, index.Name, conflictCount, strings.Join(samples, ", ")), nil
}

// getUniqueValuesSQL returns a query for each row's digest of the index's value, its key, and its digest of the columns that all members have.
func getUniqueValuesSQL(member Member, table *tenancy.Table, index tenancy.UniqueIndex, members []Member) string {
	columns := slices.DeleteFunc(slices.Clone(table.Columns), func(column tenancy.Column) bool {
		return column.Generated || slices.ContainsFunc(members, func(other Member) bool {
			_, exists := other.Schema.GetTable(table.Name).GetColumn(column.Name)
			return !exists
		})
	})
	return pg.FormatSQL(`SELECT decode(md5(convert_to(@value@, 'UTF8')), 'hex'), @key@, decode(md5(convert_to(@row@, 'UTF8')), 'hex') FROM @rows@`, pg.Operands{
		"value": formatArray(index.Expressions), "rows": getIndexedRowsSQL(member, table, index), "key": formatKey(table),
		"row": formatArray(sliceutil.Map(columns, func(column tenancy.Column) string { return qualifyColumn(column.Name) })),
	})
}

func formatKey(table *tenancy.Table) string {
	return formatArray(sliceutil.Map(table.Key, func(column tenancy.Column) string { return qualifyColumn(column.Name) }))
}

// getIndexedRowsSQL returns a FROM item, with its WHERE clause, for member's own rows that can violate index.
func getIndexedRowsSQL(member Member, table *tenancy.Table, index tenancy.UniqueIndex) string {
	conditions := []string{"true"}
	if index.Predicate != "" {
		conditions = append(conditions, "("+index.Predicate+")")
	}
	if !index.NullsNotDistinct {
		conditions = append(conditions, "num_nulls("+strings.Join(index.Expressions, ", ")+") = 0")
	}
	// On a replica, the rows that a move has copied from the home do not count.
	if member.HasFence {
		conditions = append(conditions, "NOT EXISTS (SELECT FROM "+getCopiesSQL(member.Schema.GetTable(table.Name).OID)+" WHERE copies.key::text COLLATE \"C\" = "+formatKey(table)+")")
	}
	return table.GetRelation() + " cellshift_row WHERE " + strings.Join(conditions, " AND ")
}
