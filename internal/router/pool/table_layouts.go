package pool

import "strconv"

// tableLayoutsSQL returns the OID and the TableLayout of each table and view of the application. It needs pg_catalog as its search_path.
const tableLayoutsSQL = `SELECT pg_class.oid, hashtextextended(concat(nspname, '.', relname, dropped_numbers), 0)
	FROM pg_class JOIN pg_namespace ON pg_namespace.oid = relnamespace AND pg_class.oid >= 16384 AND reltype <> 0 AND relpersistence <> 't'
	LEFT JOIN (SELECT attrelid, array_agg(attnum ORDER BY attnum) FROM pg_attribute WHERE attisdropped GROUP BY attrelid) AS dropped (oid, dropped_numbers) ON dropped.oid = pg_class.oid`

// TableLayout is a hash of a table's name and of the numbers of its dropped columns. A column number has one meaning on cells with equal layouts.
type TableLayout int64

// cutTableLayouts separates the rows of tableLayoutsSQL, which have two columns, from those of typenumber.CatalogSQL.
func cutTableLayouts(rows [][]string) (typeRows [][]string, layouts map[uint32]TableLayout) {
	layouts = map[uint32]TableLayout{}
	for _, row := range rows {
		if len(row) != 2 {
			typeRows = append(typeRows, row)
			continue
		}
		// The server prints both in decimal.
		oid, _ := strconv.ParseUint(row[0], 10, 32)
		layout, _ := strconv.ParseInt(row[1], 10, 64)
		layouts[uint32(oid)] = TableLayout(layout)
	}
	return typeRows, layouts
}

// FindTableLayout returns 0 for an unknown table. The layouts are read whenever the types change.
func (c *TypeCatalog) FindTableLayout(oid uint32) TableLayout {
	if snapshot := c.snapshot.Load(); snapshot != nil {
		return snapshot.tableLayouts[oid]
	}
	return 0
}
