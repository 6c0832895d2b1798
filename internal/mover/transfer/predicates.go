package transfer

import "github.com/cellshift/cellshift/internal/mover/changelog"

// GetKeysSQL returns the FROM and WHERE clauses for the rows with the keys, whoever owns them.
func (side Side) GetKeysSQL(keys []changelog.Key) string {
	return side.getFromSQL(side.getKeyPredicate(side.Key, keys))
}

// GetCopiedPredicate is true for the selected row if the tenant's import has written it. It is never NULL.
func (side Side) GetCopiedPredicate() string {
	return "coalesce(" + side.getImportedPredicate() + ", false)"
}
