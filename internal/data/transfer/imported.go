package transfer

import "github.com/cellshift/cellshift/internal/cell/changelog"

// GetImportedRowsSQL returns a target query for the key and the text of each of the move's own rows with the keys.
func (table *Table) GetImportedRowsSQL(keys []changelog.Key) string {
	return "SELECT " + table.Target.GetKeySQL(table.Target.Key) + ", " + table.Target.GetStoredRowSQL(Alias) + "::text " + table.Target.getImportedKeysSQL(keys)
}
