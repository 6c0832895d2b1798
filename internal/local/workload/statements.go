package workload

import (
	"fmt"

	"github.com/cellshift/cellshift/internal/local/history"
	"github.com/cellshift/cellshift/internal/pg"
)

// statements is the SQL that clients run on one table. The parameters are the tenant,
// the row's number and, for a write, its token. An insert also takes countReferencedRows of
// each reference. Each returns (cell, version, checksum).
// No statement names a surrogate ID, so clients also work across a remap.
type statements struct {
	read, insert, update, delete string
	// overwrite stores the successor of the state in $4 and $5, which lockingRead has returned.
	// If the lock did not exclude another writer, that writer's update is lost.
	lockingRead, overwrite string
	// A swap exchanges the unique positions of two rows in three steps. The last step
	// takes no token and leaves the version unchanged.
	beginSwap, swap, endSwap string
}

func newStatements(table *table, options Options) statements {
	const response = "get_cell_index(), version, checksum"
	readResponse := response
	if options.ReplayableReads {
		readResponse = fmt.Sprintf("(%d)::smallint, version, checksum", history.UnknownCell)
	}
	condition := fmt.Sprintf("%s = %s AND number = $2::bigint", table.ownerColumn, table.getOwnerSQL("$2::bigint"))
	getUpdate := func(assignments string) string {
		return fmt.Sprintf("UPDATE %s SET %s WHERE %s RETURNING %s", table.name, assignments, condition, response)
	}
	const write = "version = version + 1, checksum = checksum + $3, title = md5((checksum + $3)::text), updated_at = now()"
	referenceColumns, referenceValues := table.getReferenceSQL("$2::bigint", func(index int) string { return fmt.Sprintf("$%d::integer", 4+index) },
		func(reference reference, number string) string { return reference.table.getOwnerSQL(number) })
	result := statements{
		read: fmt.Sprintf("SELECT %s FROM %s WHERE %s", readResponse, table.name, condition),
		insert: fmt.Sprintf("INSERT INTO %s (%s, number, version, checksum, %s) VALUES (%s, $2::bigint, 1, $3::bigint, %s) RETURNING %s",
			table.name, table.ownerColumn, contentColumns+referenceColumns, table.getOwnerSQL("$2::bigint"), table.getContentSQL("$1::bigint", "$2::bigint", "$3::bigint")+referenceValues, response),
		update:    getUpdate(write),
		delete:    fmt.Sprintf("DELETE FROM %s WHERE %s RETURNING get_cell_index(), version + 1, checksum + $3", table.name, condition),
		beginSwap: getUpdate(write + ", position = -position"),
		swap:      getUpdate(write + ", position = position # 1"),
		endSwap:   getUpdate("position = (-position) # 1"),
	}
	result.lockingRead = result.read + " FOR UPDATE"
	result.overwrite = getUpdate("version = $4::bigint + 1, checksum = $5::bigint + $3, title = md5(($5::bigint + $3)::text), updated_at = now()")
	if table.isShared {
		result.insert = addMembership(result.insert)
	}
	return result
}

// getOwnerSQL returns the value of the owner column for tenant $1 and the row with number.
func (table *table) getOwnerSQL(number string) string {
	if table.parent == nil {
		return "$1::bigint"
	}
	return fmt.Sprintf("(SELECT id FROM %s WHERE %s = %s AND number = %s %% %d)",
		table.parent.name, table.parent.ownerColumn, table.parent.getOwnerSQL(number), number, parentRowCount)
}

// getScanSQL returns (tenant, number, version, checksum, is intact) of every row. Its parameters are those of listReferenceArguments.
func (table *table) getScanSQL() string {
	from, alias, ancestor, hasRightParents := table.name+" t", "t", table, ""
	for ; ancestor.parent != nil; ancestor = ancestor.parent {
		parent := ancestor.parent.name
		from += pg.FormatSQL(" LEFT JOIN @parent@ ON @parent@.id = @alias@.@column@", pg.Operands{"parent": parent, "alias": alias, "column": ancestor.ownerColumn})
		hasRightParents += fmt.Sprintf(" AND %s.number = t.number %% %d", parent, parentRowCount)
		alias = parent
	}
	if table.isShared {
		hasRightParents += hasMembershipSQL
	}
	tenant := alias + "." + ancestor.ownerColumn
	joins, hasRightReferences := table.getReferenceCheckSQL(tenant)
	// The lowest bit of the position depends on the number of swaps.
	return fmt.Sprintf(`
		SELECT coalesce(%s, 0)::integer, t.number::integer, t.version, t.checksum,
			coalesce((((t.position & -2) | (t.number & 1), t.title, t.body, t.attachment) IS NOT DISTINCT FROM (%s))%s, false)
		FROM %s`, tenant, table.getContentSQL(tenant, "t.number", "t.checksum"), hasRightParents+hasRightReferences, from+joins)
}
