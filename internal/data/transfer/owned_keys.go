package transfer

import (
	"context"
	"fmt"
	"slices"

	"github.com/jackc/pgx/v5"

	"github.com/cellshift/cellshift/internal/cell/changelog"
	"github.com/cellshift/cellshift/internal/pg"
	"github.com/cellshift/cellshift/internal/tenancy"
)

// KeyOwnership maps the ended edges whose key a cell has to whether it is the tenant's there.
type KeyOwnership map[changelog.Change]bool

// OwnedKeys has the ownership on both cells. On the target, a recorded key whose row is absent is the tenant's.
type OwnedKeys struct {
	Source, Target KeyOwnership
	// Fallbacks has the other keys whose descendants can be the tenant's on either cell, through a later any_of alternative.
	Fallbacks changelog.Set
}

// FindOwnedKeys looks up the keys of the ended edges among changes, on the source under snapshot. It uses one query per parent column and cell.
func (applier *Applier) FindOwnedKeys(ctx context.Context, snapshot *pg.Snapshot, changes changelog.Set) (OwnedKeys, error) {
	edges := map[*tenancy.ParentLink][]changelog.Change{}
	for change := range changes {
		if change.Kind == changelog.KindEndedEdge {
			link := applier.Catalog.listLinks(change)[0]
			edges[link] = append(edges[link], change)
		}
	}
	owned, queries := OwnedKeys{Source: KeyOwnership{}, Target: KeyOwnership{}, Fallbacks: changelog.Set{}}, newLookups()
	for link, linkEdges := range edges {
		parent, column := applier.Catalog.GetTable(link.Parent.OID), link.ParentColumn
		keys := make([]changelog.Key, len(linkEdges))
		for index, edge := range linkEdges {
			keys[index] = changelog.NewKey(edge.Key.GetValues()[1])
		}
		queueLookup := func(batch *pgx.Batch, side Side, result KeyOwnership, isOwnedRow, isRecorded string) {
			query := fmt.Sprintf(`SELECT key_index, is_owned FROM unnest($1::text[]) WITH ORDINALITY AS edge(key, key_index),
				LATERAL (SELECT CASE WHEN %s THEN true ELSE bool_or(coalesce(%s, false)) END %s) AS found(is_owned) WHERE is_owned IS NOT NULL`,
				isRecorded, isOwnedRow, side.getFromSQL(column.GetComparison(Alias, "=", "edge.key::"+column.GetBaseType())))
			batch.Queue(query, side.getParentValues(link, keys)).Query(func(rows pgx.Rows) error {
				var keyIndex int
				var isOwned bool
				_, err := pgx.ForEachRow(rows, []any{&keyIndex, &isOwned}, func() error {
					result[linkEdges[keyIndex-1]] = isOwned
					return nil
				})
				return err
			})
		}
		source, target := parent.Source, parent.Target
		queueLookup(&queries.source, source, owned.Source, source.GetOwnerExpression(Alias)+" = "+pg.QuoteLiteral(source.Tenant), "false")
		queueLookup(&queries.target, target, owned.Target, target.getImportedPredicate(), fmt.Sprintf(
			"EXISTS (SELECT FROM cellshift.detached_parent d WHERE %s AND d.parent_column = %s AND d.key = edge.key OFFSET 0)", target.getCheckpointPredicate("d"), pg.QuoteLiteral(column.Name)))
	}
	if err := applier.runLookups(ctx, snapshot, queries); err != nil {
		return OwnedKeys{}, fmt.Errorf("look up the keys of ended edges: %w", err)
	}
	for link, linkEdges := range edges {
		if link.Parent.HasFallbackDescendants() {
			for _, edge := range slices.DeleteFunc(linkEdges, func(edge changelog.Change) bool { return owned.Source[edge] }) {
				owned.Fallbacks.Add(edge)
			}
		}
	}
	return owned, nil
}

// HasOwnedRow reports whether one of keys is the tenant's on the source, under snapshot.
func HasOwnedRow(ctx context.Context, snapshot *pg.Snapshot, keys map[*Table][]changelog.Key) (hasRow bool, err error) {
	if len(keys) == 0 {
		return false, nil
	}
	err = snapshot.Use(ctx, func(conn *pgx.Conn) error {
		for table, tableKeys := range keys {
			err := conn.QueryRow(ctx, "SELECT EXISTS (SELECT "+table.Source.getOwnedKeysSQL(tableKeys)+")", pgx.QueryExecModeExec).Scan(&hasRow)
			if hasRow || err != nil {
				return err
			}
		}
		return nil
	})
	return hasRow, err
}
