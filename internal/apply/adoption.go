package apply

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"

	"github.com/cellshift/cellshift/internal/cell"
	"github.com/cellshift/cellshift/internal/fence"
	"github.com/cellshift/cellshift/internal/tenancy"
)

// claims holds, for each link of the target without a foreign key, the parent keys that
// become the tenant's with one transfer. The values are array constants.
type claims map[*tenancy.ParentLink][]string

// releasedKeysError means that a neighbour has just deleted parents with keys that a transfer claims.
// An open transaction that has seen one of them can still add a child.
type releasedKeysError struct{ keyHashes []int64 }

func (err *releasedKeysError) Error() string {
	return fmt.Sprintf("%d parent keys were in use on the target until recently", len(err.keyHashes))
}

// addKeys adds the text of an array of column's values. It ignores nil.
func (claimed claims) addKeys(parent *Table, column tenancy.Column, array []byte) {
	for _, link := range parent.Target.Children {
		if array != nil && !link.Enforced && link.ParentColumn.Name == column.Name {
			claimed[link] = append(claimed[link], cell.QuoteLiteral(string(array))+"::text[]")
		}
	}
}

// addInsertedKeys adds the keys of the parents that the transaction has inserted, other than replacements.
func (claimed claims) addInsertedKeys(ctx context.Context, target *pgx.Conn, items []item) error {
	var script strings.Builder
	var parents []*Table
	var columns []tenancy.Column
	for _, item := range items {
		side := item.table.Target
		for _, column := range side.getParentColumns() {
			index := slices.IndexFunc(side.Children, func(link *tenancy.ParentLink) bool { return !link.Enforced && link.ParentColumn.Name == column.Name })
			if index < 0 {
				continue
			}
			selection := item.keyRange.GetPredicate(side, Alias)
			if item.keys != nil {
				selection = side.getKeyPredicate(side.Key, item.keys)
			}
			fmt.Fprintf(&script, "SELECT array_agg(%s::text) %s AND %s.xmin = pg_current_xact_id()::xid AND %s;",
				qualifyColumn(column), side.getFromSQL(selection), Alias, side.Children[index].GetUnrecordedPredicate(Alias, side.Tenant))
			parents, columns = append(parents, item.table), append(columns, column)
		}
	}
	if len(parents) == 0 {
		return nil
	}
	results, err := target.PgConn().Exec(ctx, script.String()).ReadAll()
	if err != nil {
		return fmt.Errorf("list inserted parents: %w", err)
	}
	for index, parent := range parents {
		claimed.addKeys(parent, columns[index], results[index].Rows[0][0])
	}
	return nil
}

// checkAdoptions fails the transfer if one of its new parent keys is named by a dangling row of
// the target. That row would become the tenant's, and a later repair or cleanup would delete it.
func (applier *Applier) checkAdoptions(ctx context.Context, source, target *pgx.Conn, transfer transfer, claimed claims) error {
	if err := claimed.addInsertedKeys(ctx, target, transfer.items); err != nil {
		return err
	}
	if len(claimed) == 0 {
		return nil
	}
	// A table can have hundreds of links, so all are counted in one round trip.
	links := slices.Collect(maps.Keys(claimed))
	var script strings.Builder
	script.WriteString(fence.LockClaimsSQL + ";")
	for _, link := range links {
		// One snapshot serves both parts, since a key is pruned as soon as its last child has committed.
		fmt.Fprintf(&script, "SELECT count(*), (%s) %s;", claimed.getReleasedSQL(link), claimed.getAdoptedSQL(applier.Catalog.getChild(link).Target, link))
	}
	results, err := target.PgConn().Exec(ctx, script.String()).ReadAll()
	if err != nil {
		return fmt.Errorf("search for dangling references: %w", err)
	}
	for index, link := range links {
		adoptedCount, releasedHashes := results[index+1].Rows[0][0], results[index+1].Rows[0][1]
		if releasedHashes != nil {
			var released releasedKeysError
			return cmp.Or(json.Unmarshal(releasedHashes, &released.keyHashes), error(&released))
		}
		if string(adoptedCount) == "0" {
			continue
		}
		child := applier.Catalog.getChild(link)
		adopted, err := collectKeys(ctx, target, "SELECT "+child.Target.GetKeySQL(child.Target.Key)+" "+claimed.getAdoptedSQL(child.Target, link))
		if err != nil {
			return fmt.Errorf("list the dangling rows of %s: %w", child.GetName(), err)
		}
		// The tenant's own rows dangle too, if something other than a mover has deleted their parent.
		owned, err := child.listOwnedKeys(ctx, source, transfer.snapshot, adopted)
		if err != nil {
			return fmt.Errorf("look up the dangling rows of %s: %w", child.GetName(), err)
		}
		slices.Sort(owned)
		for _, key := range adopted {
			if _, isOwned := slices.BinarySearch(owned, key); !isOwned {
				return fmt.Errorf("%w: dangling reference: column %s of row %v of %s on the target names a missing row whose key the tenant uses; change or delete that row, or start again with --on-collision isolate",
					ErrUnmovable, link.Column.Name, key.GetValues(), child.GetName())
			}
		}
	}
	return nil
}

// getReleasedSQL returns a query for a JSON array with the hashes of the claims on link that are in cellshift.released_key.
func (claimed claims) getReleasedSQL(link *tenancy.ParentLink) string {
	return fmt.Sprintf(`SELECT json_agg(r.key_hash) FROM unnest(%s) k(key) JOIN cellshift.released_key r ON r.key_hash = %s
		WHERE EXISTS (SELECT FROM cellshift.released_key)`, strings.Join(claimed[link], " || "), link.GetKeyHashExpression("k.key"))
}

// getAdoptedSQL returns the FROM and WHERE clauses for the rows of child that the claims on link would give to the tenant.
func (claimed claims) getAdoptedSQL(child Side, link *tenancy.ParentLink) string {
	return child.getFromSQL(fmt.Sprintf("%s AND %s = ANY ((%s)::%s[]) AND %s", link.GetCondition(Alias), link.GetParentValue(Alias),
		strings.Join(claimed[link], " || "), link.ParentColumn.GetBaseType(), link.GetAdoptedPredicate(Alias, child.Tenant)))
}
