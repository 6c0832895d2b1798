package apply

import (
	"context"
	"fmt"
	"slices"
	"sync"

	"github.com/jackc/pgx/v5"
	"golang.org/x/sync/errgroup"

	"github.com/cellshift/cellshift/internal/cell"
	"github.com/cellshift/cellshift/internal/changelog"
	"github.com/cellshift/cellshift/internal/tenancy"
)

// ListChildren visits a change for each child of the parents that changes name, on the
// source under snapshot and on the target. Children that are parents themselves yield
// a KindDescendants change as well.
func (applier *Applier) ListChildren(ctx context.Context, snapshot cell.SnapshotID, changes []changelog.Change, visit func(changelog.Change) error) error {
	parentKeys := map[*tenancy.ParentLink][]changelog.Key{}
	for _, change := range changes {
		table, values := applier.Catalog.GetTable(change.TableOID), change.Key.GetValues()
		if table == nil || len(values) != 2 {
			continue
		}
		for _, link := range table.Source.Children {
			if link.ParentColumn.Name == values[0] {
				parentKeys[link] = append(parentKeys[link], changelog.NewKey(values[1]))
			}
		}
	}
	var mutex sync.Mutex
	visitExclusively := func(change changelog.Change) error {
		mutex.Lock()
		defer mutex.Unlock()
		return visit(change)
	}
	// A table such as projects can have hundreds of links.
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxTransfers)
	for link, keys := range parentKeys {
		group.Go(func() error { return applier.listLinkChildren(ctx, snapshot, link, keys, visitExclusively) })
	}
	return group.Wait()
}

func (applier *Applier) listLinkChildren(ctx context.Context, snapshot cell.SnapshotID, link *tenancy.ParentLink, keys []changelog.Key, visit func(changelog.Change) error) error {
	child := applier.Catalog.GetTable(link.Child.OID)
	// The source's children are listed whoever owns them now.
	err := applier.Source.UseSnapshot(ctx, snapshot, func(conn *pgx.Conn) error {
		return child.visitRows(ctx, conn, child.Source, child.Source.getChildPredicate(link, keys), visit)
	})
	if err == nil {
		err = applier.Target.Use(ctx, func(conn *pgx.Conn) error {
			return child.visitRows(ctx, conn, child.Target, child.Target.getChildPredicate(link, keys)+" AND coalesce("+child.Target.getImportedPredicate()+", false)", visit)
		})
	}
	if err != nil {
		return fmt.Errorf("list children in %s: %w", child.GetName(), err)
	}
	return nil
}

// getChildPredicate selects the rows that name one of the parent keys through link.
func (side Side) getChildPredicate(link *tenancy.ParentLink, keys []changelog.Key) string {
	keys = side.mapKeys(link.Parent, []tenancy.Column{link.ParentColumn}, keys)
	return fmt.Sprintf("%s AND %s = ANY (%s::%s[])", link.GetCondition(Alias), link.GetParentValue(Alias), getColumnArrays(1, keys)[0], link.ParentColumn.GetBaseType())
}

func (table *Table) visitRows(ctx context.Context, conn *pgx.Conn, side Side, predicate string, visit func(changelog.Change) error) error {
	parentColumns := side.getParentColumns()
	rows, _ := conn.Query(ctx, fmt.Sprintf("SELECT %s, %s %s", side.GetKeySQL(side.Key), side.GetKeySQL(parentColumns), side.getFromSQL(predicate)), pgx.QueryExecModeExec)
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
	return side.getFromSQL(side.getOrphanPredicate(link))
}

func (side Side) getOrphanPredicate(link *tenancy.ParentLink) string {
	parent := Side{Table: link.Parent, Tenant: side.Tenant}
	key := "d.key::" + link.ParentColumn.GetBaseType()
	return fmt.Sprintf(`%s AND %s = ANY (ARRAY(SELECT %s FROM cellshift.detached_parent d WHERE %s AND d.parent_column = %s
		AND NOT EXISTS (SELECT FROM %s p WHERE p.%s = %[3]s OFFSET 0))) AND %[8]s IS DISTINCT FROM %s AND %s`,
		link.GetCondition(Alias), link.GetParentValue(Alias), key, parent.getLedgerPredicate("d"), cell.QuoteLiteral(link.ParentColumn.Name),
		parent.GetRelation(), link.ParentColumn.Quote(), side.GetOwnerExpression(Alias), cell.QuoteLiteral(side.Tenant), side.getImportedPredicate())
}

// ListOrphans visits changes for the imported rows that have no parent on the target.
// No predicate on the tenant finds them, so chunk verification cannot.
func (applier *Applier) ListOrphans(ctx context.Context, visit func(changelog.Change) error) error {
	return applier.Target.Use(ctx, func(conn *pgx.Conn) error {
		rows, _ := conn.Query(ctx, `SELECT DISTINCT relation FROM cellshift.detached_parent WHERE tenant = $1`, applier.Lease.Tenant)
		detachedTables, err := pgx.CollectRows(rows, pgx.RowTo[string])
		if err != nil {
			return err
		}
		for _, table := range applier.Catalog.Owned {
			for _, link := range table.Target.Parents {
				if !slices.Contains(detachedTables, link.Parent.Name.String()) {
					continue
				}
				if err := table.visitRows(ctx, conn, table.Target, table.Target.getOrphanPredicate(link), visit); err != nil {
					return fmt.Errorf("list orphans in %s: %w", table.GetName(), err)
				}
			}
		}
		return nil
	})
}
