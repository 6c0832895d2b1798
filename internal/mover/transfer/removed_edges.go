package transfer

import (
	"context"
	"fmt"

	"github.com/jackc/pgx/v5"

	"github.com/cellshift/cellshift/internal/mover/changelog"
	"github.com/cellshift/cellshift/internal/pg"
)

// edge is a key that children name, as a change of KindDescendants, with the owner columns of its row.
type edge struct {
	descendants changelog.Change
	ownerValues string
}

// ListRemovedEdges returns a change of KindDescendants for each edge that the target loses when its rows with keys are replaced under snapshot.
func (applier *Applier) ListRemovedEdges(ctx context.Context, snapshot *pg.Snapshot, table *Table, keys []changelog.Key) (changes []changelog.Change, err error) {
	removed := map[edge]struct{}{}
	err = applier.Target.Use(ctx, func(conn *pgx.Conn) error {
		return table.visitEdges(ctx, conn, table.Target, table.Target.getImportedKeysSQL(keys), func(found edge) { removed[found] = struct{}{} })
	})
	if err == nil && len(removed) > 0 {
		err = table.visitEdges(ctx, snapshot.GetConn(), table.Source, table.Source.GetKeysSQL(keys), func(found edge) { delete(removed, found) })
	}
	if err != nil {
		return nil, fmt.Errorf("compare the edges of %s: %w", table.GetName(), err)
	}
	for lost := range removed {
		changes = append(changes, lost.descendants)
	}
	return changes, nil
}

func (table *Table) visitEdges(ctx context.Context, querier pg.Querier, side Side, fromSQL string, visit func(edge)) error {
	parentColumns := side.getParentColumns()
	rows, _ := querier.Query(ctx, "SELECT "+side.GetKeySQL(parentColumns)+", ("+side.GetKeySQL(side.OwnerColumns)+")::text "+fromSQL, pgx.QueryExecModeExec)
	var parentValues []*string
	var ownerValues string
	_, err := pgx.ForEachRow(rows, []any{&parentValues, &ownerValues}, func() error {
		return table.visitParentKeys(parentColumns, parentValues, func(change changelog.Change) error {
			visit(edge{descendants: change, ownerValues: ownerValues})
			return nil
		})
	})
	return err
}
