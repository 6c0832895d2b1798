package transfer

import (
	"github.com/cellshift/cellshift/internal/cell/changelog"
	"github.com/cellshift/cellshift/internal/tenancy"
)

// GetKeysSQL returns the FROM and WHERE clauses for the rows with the keys, whoever owns them.
func (side Side) GetKeysSQL(keys []changelog.Key) string {
	return side.getFromSQL(side.getKeyPredicate(side.Key, keys))
}

// GetCopiedPredicate is true for the selected row if the tenant's import has written it. It is never NULL.
func (side Side) GetCopiedPredicate() string {
	return "coalesce(" + side.getImportedPredicate() + ", false)"
}

// GetSourceValueSQL returns the value that a column of the selected row has, or would have, on the source.
func (side Side) GetSourceValueSQL(column tenancy.Column) string {
	return side.keyMapping.Invert().GetTargetSQL(side.Name, column, Alias)
}

// GetDuplicatePredicate is true if another row conflicts with the selected one on index.
func (side Side) GetDuplicatePredicate(index tenancy.UniqueIndex) string {
	return "EXISTS (SELECT FROM " + side.GetRelation() + " other WHERE (other.tableoid, other.ctid) <> (" + Alias + ".tableoid, " + Alias + ".ctid) AND " +
		getConflictPredicate(index, "(SELECT "+Alias+".*) selected") + ")"
}

// GetOwnedKeysSQL is GetKeysSQL for the tenant's rows.
func (side Side) GetOwnedKeysSQL(keys []changelog.Key) string { return side.getOwnedKeysSQL(keys) }
