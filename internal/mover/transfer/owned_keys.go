package transfer

import (
	"context"
	"fmt"

	"github.com/jackc/pgx/v5"

	"github.com/cellshift/cellshift/internal/mover/changelog"
	"github.com/cellshift/cellshift/internal/pg"
	"github.com/cellshift/cellshift/internal/tenancy"
)

// OwnedKeys has the ended edges whose key is the tenant's on each cell. On the target that includes a recorded key whose row is absent.
type OwnedKeys struct{ Source, Target changelog.Set }

// FindOwnedKeys looks up the keys of the ended edges among changes, on the source under snapshot. It uses one query per parent column and cell.
func (applier *Applier) FindOwnedKeys(ctx context.Context, snapshot *pg.Snapshot, changes changelog.Set) (OwnedKeys, error) {
	edges := map[*tenancy.ParentLink][]changelog.Change{}
	for change := range changes {
		if change.Kind == changelog.KindEndedEdge {
			link := applier.Catalog.listLinks(change)[0]
			edges[link] = append(edges[link], change)
		}
	}
	owned, queries := OwnedKeys{Source: changelog.Set{}, Target: changelog.Set{}}, newLookups()
	for link, linkEdges := range edges {
		parent, column := applier.Catalog.GetTable(link.Parent.OID), link.ParentColumn
		keys := make([]changelog.Key, len(linkEdges))
		for index, edge := range linkEdges {
			keys[index] = changelog.NewKey(edge.Key.GetValues()[1])
		}
		getPresenceSQL := func(side Side, isOwned string) string {
			return "EXISTS (SELECT " + side.getFromSQL(column.GetComparison(Alias, "=", "edge.key::"+column.GetBaseType())+" AND "+isOwned) + " OFFSET 0)"
		}
		queueLookup := func(batch *pgx.Batch, side Side, result changelog.Set, isOwned string) {
			query := "SELECT position FROM unnest($1::text[]) WITH ORDINALITY AS edge(key, position) WHERE " + isOwned
			batch.Queue(query, side.getParentValues(link, keys)).Query(func(rows pgx.Rows) error {
				var position int
				_, err := pgx.ForEachRow(rows, []any{&position}, func() error {
					result.Add(linkEdges[position-1])
					return nil
				})
				return err
			})
		}
		source, target := parent.Source, parent.Target
		queueLookup(&queries.source, source, owned.Source, getPresenceSQL(source, source.GetOwnerExpression(Alias)+" = "+pg.QuoteLiteral(source.Tenant)))
		queueLookup(&queries.target, target, owned.Target, fmt.Sprintf("%s OR EXISTS (SELECT FROM cellshift.detached_parent d WHERE %s AND d.parent_column = %s AND d.key = edge.key OFFSET 0)",
			getPresenceSQL(target, target.getImportedPredicate()), target.getLedgerPredicate("d"), pg.QuoteLiteral(column.Name)))
	}
	if err := applier.runLookups(ctx, snapshot, queries); err != nil {
		return OwnedKeys{}, fmt.Errorf("look up the keys of ended edges: %w", err)
	}
	return owned, nil
}
