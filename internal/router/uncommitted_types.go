package router

import (
	"maps"

	"github.com/cellshift/cellshift/internal/router/pool"
	"github.com/cellshift/cellshift/internal/router/wire"
	"github.com/cellshift/cellshift/internal/schema/sqlscan"
	"github.com/cellshift/cellshift/internal/schema/typenumber"
)

var typeCatalogStatement = pool.NewInternalStatement(typenumber.CatalogSQL)

// readUncommittedTypes queues a read of the transaction's own types if info can look one up after DDL. Drivers cache that result for their other connections.
func (tr *translator) readUncommittedTypes(info *sqlscan.Statement) {
	if t := &tr.transaction; t.mayHaveNewTypes && t.isExplicit() && info.Kind == sqlscan.KindSelect && info.Flags.Has(sqlscan.FlagReadsTypes) {
		t.mayHaveNewTypes = false
		tr.sendInternal(typeCatalogStatement, noArguments, originTypeCatalog)
	}
}

// recordUncommittedTypes handles a response to the statement of readUncommittedTypes.
func (r responseReader) recordUncommittedTypes(message wire.Message) {
	switch message.GetType() {
	case wire.DataRow:
		r.requestAttempt.typeRows = append(r.requestAttempt.typeRows, message.DecodeRow())
	case wire.CommandComplete:
		committed := r.types.getSnapshot()
		types := committed.NumberRows(r.requestAttempt.typeRows)
		maps.DeleteFunc(types, func(oid uint32, numbered pool.Type) bool {
			return committed.Types[oid].Number != 0 || committed.OIDs[numbered.Number] != 0
		})
		r.types.getShownNumbers().uncommittedTypes, r.requestAttempt.typeRows = types, nil
	}
}
