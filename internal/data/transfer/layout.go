package transfer

import "fmt"

// KeepFirstLayoutSQL accompanies the assignment of an upsert into cellshift.copy_audit_difference that keeps the first old_rows.
const KeepFirstLayoutSQL = "old_layout = CASE WHEN stored.old_rows IS NULL THEN excluded.old_layout ELSE stored.old_layout END"

// GetLayoutSQL returns the table's current value for cellshift.copy_audit_difference.old_layout.
func (side Side) GetLayoutSQL() string {
	return fmt.Sprintf(`(SELECT jsonb_build_object('table', %[1]d, 'numbers', jsonb_agg(attnum ORDER BY attnum), 'names', jsonb_agg(attname ORDER BY attnum))
		FROM pg_attribute WHERE attrelid = %[1]d AND attnum > 0 AND NOT attisdropped)`, side.OID)
}

// GetLayoutMatchSQL is true if each position of a row that was stored with the layout storedSQL still means the same column. Numbers
// follow a rename, and names a restored dump. An earlier release stored no layout, and only a dropped column shifts positions.
func (side Side) GetLayoutMatchSQL(storedSQL string) string {
	return fmt.Sprintf(`CASE WHEN %[1]s IS NULL THEN NOT EXISTS (SELECT FROM pg_attribute WHERE attrelid = %[3]d AND attisdropped)
		WHEN %[1]s -> 'table' = %[2]s -> 'table' THEN %[1]s -> 'numbers' = %[2]s -> 'numbers' ELSE %[1]s -> 'names' = %[2]s -> 'names' END`, storedSQL, side.GetLayoutSQL(), side.OID)
}
