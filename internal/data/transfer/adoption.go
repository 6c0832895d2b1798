package transfer

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"

	"github.com/cellshift/cellshift/internal/cell/fence"
	"github.com/cellshift/cellshift/internal/pg"
	"github.com/cellshift/cellshift/internal/tenancy"
)

// keyArrays holds parent keys for links of the target. Each value is an SQL expression for a text array.
type keyArrays map[*tenancy.ParentLink]string

func (arrays keyArrays) addConstant(link *tenancy.ParentLink, constant string) {
	arrays[link] = strings.TrimPrefix(arrays[link]+" || "+constant+"::text[]", " || ")
}

// claims holds the parent keys that one transfer takes from the target's other tenants.
type claims struct {
	// owned become the tenant's. Only the links of canAdoptChildren are listed.
	owned keyArrays
	// skipped are named by the tenant's rows, and must go on yielding no tenant.
	skipped keyArrays
}

func newClaims() claims { return claims{keyArrays{}, keyArrays{}} }

func (claimed claims) isEmpty() bool { return len(claimed.owned)+len(claimed.skipped) == 0 }

// errReleasedKeys means that a neighbour has just deleted parents with keys that a transfer claims.
// An open transaction that has seen one of them can still add a child.
var errReleasedKeys = errors.New("a parent key was in use on the target until recently")

// canAdoptChildren reports whether a target row can name, through link, a key of the table that has no row there.
func (table *Table) canAdoptChildren(link *tenancy.ParentLink) bool {
	return !link.Enforced || table.mayHaveOrphans
}

// addKeys adds the text of an array of column's values. It ignores nil.
func (claimed claims) addKeys(parent *Table, column tenancy.Column, array []byte) {
	for _, link := range parent.Target.Children {
		if array != nil && parent.canAdoptChildren(link) && link.ParentColumn.Name == column.Name {
			claimed.owned.addConstant(link, pg.QuoteLiteral(string(array)))
		}
	}
}

// listChildLinks returns the links by which children name column.
func (side Side) listChildLinks(column tenancy.Column) []*tenancy.ParentLink {
	return slices.DeleteFunc(slices.Clone(side.Children), func(link *tenancy.ParentLink) bool { return link.ParentColumn.Name != column.Name })
}

// getInsertedKeyScripts returns listing, which adds the keys of the parents that the transaction has inserted, other
// than replacements, and checks, which fails if such a key is in use although no constraint has said so.
func (claimed claims) getInsertedKeyScripts(items []item) (listing, checks checkScript) {
	for _, item := range items {
		side := item.table.Target
		for _, column := range side.getParentColumns() {
			insertedSQL := side.getFromSQL(item.getInsertedPredicate())
			links := side.listChildLinks(column)
			checks.addStatement(fmt.Sprintf("SELECT min(%s::text) %s AND %s HAVING count(*) > 0", qualifyColumn(column), insertedSQL, links[0].GetContestedPredicate(Alias, side.Tenant, newOlderRowPredicate(items))),
				func(row [][]byte) error { return newParentCollisionError(item.table, links[0], row[0]) })
			if slices.ContainsFunc(links, item.table.canAdoptChildren) {
				listing.addStatement(fmt.Sprintf("SELECT array_agg(%s::text) %s AND %s", qualifyColumn(column), insertedSQL, links[0].GetUnrecordedPredicate(Alias, side.Tenant)),
					func(row [][]byte) error {
						claimed.addKeys(item.table, column, row[0])
						return nil
					})
			}
		}
	}
	return listing, checks
}

// getAdoptionScript fails the transfer if it would attach a row to another tenant's parent, or the reverse. A row that became
// the tenant's in that way would be deleted by a later repair or cleanup. The script includes checks. Its queries usually yield no row.
func (applier *Applier) getAdoptionScript(ctx context.Context, source, target *pgx.Conn, transfer transfer, claimed claims, checks checkScript) checkScript {
	var locks checkScript
	for link, keysSQL := range claimed.skipped {
		child := applier.Catalog.getChild(link)
		locks.addStatement(child.Target.getReserveSQL(link, keysSQL), nil)
		checks.addStatement(fmt.Sprintf("SELECT k.key FROM unnest(%s) k(key) WHERE %s <> %s LIMIT 1", keysSQL, link.GetKeyClaimantExpression("k.key"), pg.QuoteLiteral(child.Target.Tenant)),
			func(row [][]byte) error {
				return fmt.Errorf("%w: dangling reference: column %s of %s names the missing parent %s, and on the target that key is another tenant's; change the tenant's rows, or start again with --on-collision isolate",
					ErrUnmovable, link.Column.Name, child.GetName(), row[0])
			})
	}
	for link, keysSQL := range claimed.owned {
		child := applier.Catalog.getChild(link)
		if !link.HasUniqueParent() {
			locks.addStatement(child.Target.getReserveSQL(link, keysSQL), nil)
		}
		adoptedSQL := child.Target.getFromSQL(link.GetKeysCondition(Alias, fmt.Sprintf("(%s)::%s[]", keysSQL, link.ParentColumn.GetBaseType())) +
			" AND " + link.GetAdoptedPredicate(Alias, child.Target.Tenant, newOlderRowPredicate(transfer.items)))
		// One snapshot serves both parts, since a key is pruned as soon as its last child has committed.
		checks.addStatement(fmt.Sprintf(`SELECT * FROM (SELECT count(*), (SELECT count(*) FROM unnest(%s) k(key) JOIN cellshift.released_key r ON %s
			WHERE EXISTS (SELECT FROM cellshift.released_key)) %s) found(adopted_count, released_count) WHERE adopted_count > 0 OR released_count > 0`,
			keysSQL, fence.GetReleasedPredicate(link, "r", "k.key"), adoptedSQL),
			func(row [][]byte) error {
				if releasedCount := string(row[1]); releasedCount != "0" {
					return errReleasedKeys
				}
				return child.requireOwnedRows(ctx, source, target, transfer.snapshot, link, adoptedSQL)
			})
	}
	if !claimed.isEmpty() {
		locks.addStatement(fence.GetLockClaimsSQL(len(claimed.skipped) > 0), nil)
	}
	return slices.Concat(locks, checks)
}

// requireOwnedRows fails unless the target rows of adoptedSQL are the tenant's on the source. Its own
// rows dangle too, if something other than a mover has deleted their parent.
func (table *Table) requireOwnedRows(ctx context.Context, source, target *pgx.Conn, snapshot pg.SnapshotID, link *tenancy.ParentLink, adoptedSQL string) error {
	adopted, err := collectKeys(ctx, target, "SELECT "+table.Target.GetKeySQL(table.Target.Key)+" "+adoptedSQL)
	if err != nil {
		return fmt.Errorf("list the dangling rows of %s: %w", table.GetName(), err)
	}
	owned, err := table.listOwnedKeys(ctx, source, snapshot, adopted)
	if err != nil {
		return fmt.Errorf("look up the dangling rows of %s: %w", table.GetName(), err)
	}
	slices.Sort(owned)
	for _, key := range adopted {
		if _, isOwned := slices.BinarySearch(owned, key); !isOwned {
			return fmt.Errorf("%w: dangling reference: column %s of row %v of %s on the target names a missing row whose key the tenant uses; change or delete that row, or start again with --on-collision isolate",
				ErrUnmovable, link.Column.Name, key.GetValues(), table.GetName())
		}
	}
	return nil
}

func newParentCollisionError(parent *Table, link *tenancy.ParentLink, key []byte) error {
	targetLinks := parent.Target.Children
	link = targetLinks[slices.IndexFunc(targetLinks, func(other *tenancy.ParentLink) bool {
		return other.Child.Name == link.Child.Name && other.ParentColumn.Name == link.ParentColumn.Name
	})]
	return &collisionError{isParentKey: true, tableName: parent.GetName(), ownerSQL: link.GetKeyClaimantExpression(pg.QuoteLiteral(string(key)) + "::text"), error: fmt.Errorf("%w: collision on %s: (%s) = (%s), the parent of rows in %s, belongs to a row on the target that is not the tenant's; change one of the rows, or start again with --on-collision isolate",
		ErrUnmovable, parent.getConstraintLabel(link.ParentColumn), link.ParentColumn.Name, key, link.Child.Name)}
}
