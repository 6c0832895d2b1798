package pool

import "strconv"

// tableLayoutsSQL returns the OID and the TableLayout of each table and view of the application. It needs pg_catalog as its search_path.
const tableLayoutsSQL = `SELECT pg_class.oid, concat(nspname, '.', relname, chr(1), string_agg(attname || chr(1), '' ORDER BY attnum))
	FROM pg_class JOIN pg_namespace ON pg_namespace.oid = relnamespace AND pg_class.oid >= 16384 AND reltype <> 0 AND relpersistence <> 't'
	JOIN pg_attribute ON attrelid = pg_class.oid AND attnum > 0 GROUP BY pg_class.oid, nspname, relname`

// TableLayout has the name of a table, and those of its columns in the order of their numbers, including dropped ones. It is empty for an unknown table.
type TableLayout string

// ConflictsWith reports whether both layouts are known and differ. A prefix conflicts too, since it can precede the addition of any columns.
func (l TableLayout) ConflictsWith(other TableLayout) bool {
	return l != "" && other != "" && l != other
}

// cutTableLayouts separates the rows of tableLayoutsSQL, which have two columns, from those of typenumber.CatalogSQL.
func cutTableLayouts(rows [][]string) (typeRows [][]string, layouts map[uint32]TableLayout) {
	layouts = map[uint32]TableLayout{}
	for _, row := range rows {
		if len(row) != 2 {
			typeRows = append(typeRows, row)
			continue
		}
		oid, _ := strconv.ParseUint(row[0], 10, 32) // The server prints an oid in decimal.
		layouts[uint32(oid)] = TableLayout(row[1])
	}
	return typeRows, layouts
}

// FindTableLayout returns the layout as of the last change of the cell's types.
func (c *TypeCatalog) FindTableLayout(oid uint32) TableLayout {
	if snapshot := c.snapshot.Load(); snapshot != nil {
		return snapshot.tableLayouts[oid]
	}
	return ""
}
