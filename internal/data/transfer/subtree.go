package transfer

import (
	"context"
	"fmt"
	"slices"
	"sync"

	"github.com/jackc/pgx/v5"

	"github.com/cellshift/cellshift/internal/cell/changelog"
	"github.com/cellshift/cellshift/internal/pg"
	"github.com/cellshift/cellshift/internal/tenancy"
	"github.com/cellshift/cellshift/internal/util/errgroup"
)

// ListChildren visits a change for each child of the parents that changes name, on the target, and on
// the source under snapshot unless that is nil. Children that are parents themselves yield a KindDescendants change as well.
func (applier *Applier) ListChildren(ctx context.Context, snapshot *pg.Snapshot, changes []changelog.Change, visit func(changelog.Change) error) error {
	var mutex sync.Mutex
	visitExclusively := func(change changelog.Change) error {
		mutex.Lock()
		defer mutex.Unlock()
		return visit(change)
	}
	queries := newLookups()
	for link, keys := range applier.groupParentKeys(changes) {
		child := applier.Catalog.GetTable(link.Child.OID)
		predicate := link.GetKeysCondition(Alias, "$1::text[]::"+link.ParentColumn.GetBaseType()+"[]")
		// The source's children are listed whoever owns them now.
		child.queueListing(&queries.source, child.Source, predicate, visitExclusively, child.Source.getParentValues(link, keys))
		child.queueListing(&queries.target, child.Target, predicate+" AND coalesce("+child.Target.getImportedPredicate()+", false)", visitExclusively, child.Target.getParentValues(link, keys))
	}
	if err := applier.runLookups(ctx, snapshot, queries); err != nil {
		return fmt.Errorf("list children: %w", err)
	}
	return nil
}

// lookups are index searches on both cells. A table such as projects can have hundreds of links, so they are prepared and pipelined.
type lookups struct{ source, target pgx.Batch }

func newLookups() *lookups {
	queries := &lookups{}
	for _, batch := range []*pgx.Batch{&queries.source, &queries.target} {
		batch.Queue(`SELECT set_config('plan_cache_mode', 'force_generic_plan', true), set_config('enable_seqscan', 'off', true)`)
	}
	return queries
}

// runLookups takes one round trip, or none if nothing is queued.
func (applier *Applier) runLookups(ctx context.Context, snapshot *pg.Snapshot, queries *lookups) error {
	if queries.source.Len() == 1 {
		return nil
	}
	group, ctx := errgroup.WithContext(ctx)
	if snapshot != nil {
		group.Go(func() error { return snapshot.SendBatch(ctx, &queries.source) })
	}
	group.Go(func() error {
		return applier.Target.Use(ctx, func(conn *pgx.Conn) error { return conn.SendBatch(ctx, &queries.target).Close() })
	})
	return group.Wait()
}

func (applier *Applier) groupParentKeys(changes []changelog.Change) map[*tenancy.ParentLink][]changelog.Key {
	parentKeys := map[*tenancy.ParentLink][]changelog.Key{}
	for _, change := range changes {
		for _, link := range applier.Catalog.listLinks(change) {
			parentKeys[link] = append(parentKeys[link], changelog.NewKey(change.Key.GetValues()[1]))
		}
	}
	return parentKeys
}

// listLinks returns the links to the children that change stands for, which is not of KindRow.
func (catalog *Catalog) listLinks(change changelog.Change) (links []*tenancy.ParentLink) {
	table, values := catalog.GetTable(change.TableOID), change.Key.GetValues()
	if table == nil || len(values) != 2 {
		return nil
	}
	for _, link := range table.Source.Children {
		if link.ParentColumn.Name == values[0] && (change.Kind != changelog.KindNewKey || !link.Enforced) {
			links = append(links, link)
		}
	}
	return links
}

// NamesOnlyNewLeaves reports whether changes stand only for children of inserted parents that are no parents themselves.
func (catalog *Catalog) NamesOnlyNewLeaves(changes []changelog.Change) bool {
	return !slices.ContainsFunc(changes, func(change changelog.Change) bool {
		return change.Kind != changelog.KindNewKey || slices.ContainsFunc(catalog.listLinks(change), func(link *tenancy.ParentLink) bool { return len(link.Child.Children) > 0 })
	})
}

// getParentValues returns this side's values of keys, which are source values of link's parent column.
func (side Side) getParentValues(link *tenancy.ParentLink, keys []changelog.Key) []string {
	values := make([]string, len(keys))
	for index, key := range side.mapKeys(link.Parent, []tenancy.Column{link.ParentColumn}, keys) {
		values[index] = key.GetValues()[0]
	}
	return values
}

// queueListing adds a query that visits the changes which stand for the rows that satisfy predicate.
func (table *Table) queueListing(queries *pgx.Batch, side Side, predicate string, visit func(changelog.Change) error, arguments ...any) {
	parentColumns := side.getParentColumns()
	query := fmt.Sprintf("SELECT %s, %s %s", side.GetKeySQL(side.Key), side.GetKeySQL(parentColumns), side.getFromSQL(predicate))
	queries.Queue(query, arguments...).Query(func(rows pgx.Rows) error {
		var key []string
		var parentValues []*string
		_, err := pgx.ForEachRow(rows, []any{&key, &parentValues}, func() error {
			for index, value := range parentValues {
				if value == nil {
					continue
				}
				if err := visit(changelog.Change{Kind: changelog.KindDescendants, TableOID: table.Source.OID, Key: changelog.NewKey(parentColumns[index].Name, *value)}); err != nil {
					return err
				}
			}
			return visit(changelog.Change{Kind: changelog.KindRow, TableOID: table.Source.OID, Key: changelog.NewKey(key...)})
		})
		return err
	})
}

// getParentColumns returns the columns by which children name the table's rows.
func (side Side) getParentColumns() []tenancy.Column {
	var columns []tenancy.Column
	for _, link := range side.Children {
		if !slices.ContainsFunc(columns, func(column tenancy.Column) bool { return column.Name == link.ParentColumn.Name }) {
			columns = append(columns, link.ParentColumn)
		}
	}
	return columns
}

// GetOrphanSQL returns the FROM and WHERE clauses for the imported rows of link's child
// table that do not resolve to the tenant, because their parent is not on the target.
func (side Side) GetOrphanSQL(link *tenancy.ParentLink) string {
	parent := Side{Table: link.Parent, Tenant: side.Tenant}
	keysSQL := fmt.Sprintf("ARRAY(SELECT d.key::%s FROM cellshift.detached_parent d WHERE %s AND d.parent_column = %s AND NOT %s)",
		link.ParentColumn.GetBaseType(), parent.getCheckpointPredicate("d"), pg.QuoteLiteral(link.ParentColumn.Name), parent.getPresenceSQL(link.ParentColumn, "true"))
	return side.getFromSQL(fmt.Sprintf("%s AND %s IS DISTINCT FROM %s AND %s",
		link.GetKeysCondition(Alias, keysSQL), side.GetOwnerExpression(Alias), pg.QuoteLiteral(side.Tenant), side.getImportedPredicate()))
}
