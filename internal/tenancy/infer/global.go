package infer

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/cellshift/cellshift/internal/pg"
	"github.com/cellshift/cellshift/internal/tenancy"
	"github.com/cellshift/cellshift/internal/util/sliceutil"
)

// referrerSampleRowCount bounds the rows of each table that are read to find a shared row of several tenants.
const referrerSampleRowCount = 10000

// classifyGlobal marks each shared table that has a row which several tenants reference, and then the lookup tables.
func (inference *inference) classifyGlobal(ctx context.Context, querier pg.Querier) error {
	hasHome := false
	for _, current := range inference.listNodes() {
		samples := inference.listReferrerSamples(current)
		if current.kind != tenancy.KindShared || len(samples) == 0 {
			continue
		}
		var isContended bool
		err := querier.QueryRow(ctx, "SELECT EXISTS (SELECT FROM ("+strings.Join(samples, " UNION ALL ")+
			") sample(key_column, key, tenant) GROUP BY key_column, key HAVING count(DISTINCT tenant) > 1)").Scan(&isContended)
		if err != nil {
			return fmt.Errorf("look for rows of table %s that several tenants reference: %w", current.Name, err)
		}
		if isContended {
			inference.markGlobal(current)
			hasHome = true
		}
	}
	for _, current := range inference.listNodes() {
		switch canReplicate := current.HasUniqueKey() && !current.Unlogged; {
		case hasHome && current.kind == tenancy.KindReference && canReplicate:
			// Replication keeps a lookup table equal on all cells, and makes a wrong guess fail a write instead of losing it.
			current.setKind(tenancy.KindGlobal, "it looks like a lookup table; use reference if only migrations write it")
		case current.kind == tenancy.KindGlobal && !canReplicate:
			current.isClassified = false
			current.notes = append(current.notes, "to be global it must be logged and have a primary key; as a local table, use it on the home only")
		}
	}
	return nil
}

// listReferrerSamples returns, for each reference from a tenant's table to shared, a query for some referenced keys and their tenants.
func (inference *inference) listReferrerSamples(shared *node) (samples []string) {
	for _, child := range inference.listNodes() {
		for _, reference := range child.references {
			if reference.target != shared.UnboundTable || reference.typeColumn != "" {
				continue
			}
			if tenant := inference.getTenantSQL(child, nil); tenant != "" {
				samples = append(samples, pg.FormatSQL(`(SELECT @name@, @column@::text COLLATE "C", @tenant@::text COLLATE "C" FROM @table@ row_0 WHERE @column@ IS NOT NULL LIMIT @limit@)`, pg.Operands{
					"name": pg.QuoteLiteral(reference.key.Name), "column": reference.column.Qualify("row_0"), "tenant": tenant, "table": child.GetRelation(),
					"limit": fmt.Sprint(referrerSampleRowCount),
				}))
			}
		}
	}
	return samples
}

// getTenantSQL returns the tenant of the row of current that is called row_N, where N is the length of path, or "" if no plain
// references lead to the root. From row_0 it follows every parent, and further up only the first, so it can yield NULL for a row of a tenant.
func (inference *inference) getTenantSQL(current *node, path []*node) string {
	var alternatives []string
	alias, parentAlias := fmt.Sprint("row_", len(path)), fmt.Sprint("row_", len(path)+1)
	if current.UnboundTable == inference.root && len(current.parents) == 0 {
		return inference.rootKey.Qualify(alias)
	}
	for _, parent := range current.parents {
		target := inference.nodes[parent.target]
		if parent.guess != "" && parent.column.Type != parent.key.Type && (!parent.column.IsInteger() || !parent.key.IsInteger()) {
			continue
		}
		matches := func(value string) string {
			return parent.key.Qualify(parentAlias) + " " + parent.key.GetOperator("=") + " " + value
		}
		if current.UnboundTable == inference.root {
			ancestor := func(alias string) string {
				return inference.rootKey.Qualify(alias) + ", " + parent.column.Qualify(alias)
			}
			return fmt.Sprintf("(WITH RECURSIVE ancestor(key, parent) AS (SELECT %s UNION SELECT %s FROM ancestor JOIN %s %s ON %s) SELECT key FROM ancestor WHERE parent IS NULL)",
				ancestor(alias), ancestor(parentAlias), current.GetRelation(), parentAlias, matches("ancestor.parent"))
		}
		if target == current || slices.Contains(path, target) {
			continue
		}
		if tenant := inference.getTenantSQL(target, append(path, current)); tenant != "" {
			condition := matches(parent.column.Qualify(alias))
			if parent.typeColumn != "" {
				condition += fmt.Sprintf(" AND %s.%s::text = %s", alias, pg.QuoteIdentifier(parent.typeColumn), pg.QuoteLiteral(parent.typeValue))
			}
			alternatives = append(alternatives, fmt.Sprintf("(SELECT %s FROM %s %s WHERE %s LIMIT 1)", tenant, target.GetRelation(), parentAlias, condition))
			if len(path) > 0 {
				break
			}
		}
	}
	if len(alternatives) == 0 {
		return ""
	}
	return "coalesce(" + strings.Join(alternatives, ", ") + ")"
}

// markGlobal also marks the tables without a tenant that reference a global one, or that it references.
func (inference *inference) markGlobal(contended *node) {
	contended.setKind(tenancy.KindGlobal, "several tenants reference one of its rows, so the application must write it on the cell global_home")
	for marked := []*node{contended}; len(marked) > 0; marked = marked[1:] {
		current := marked[0]
		current.parents = nil
		for _, other := range inference.listNodes() {
			isChild, isParent := other.hasReferenceTo(current), current.hasReferenceTo(other)
			switch {
			case !isChild && !isParent || other.kind == tenancy.KindGlobal || other.kind == tenancy.KindLocal || other.isInTenantSchema:
			case inference.reachesRoot(other.UnboundTable, map[*tenancy.UnboundTable]bool{}):
				other.parents = slices.DeleteFunc(other.parents, func(parent reference) bool { return parent.target == current.UnboundTable })
				other.guess = strings.TrimSuffix(other.guess, describeSharedParent(current.UnboundTable))
				if isParent {
					current.notes = sliceutil.AppendDistinct(current.notes, "it can have no foreign key to "+other.Name.String())
				}
			case isParent:
				other.setKind(tenancy.KindGlobal, "the global table "+current.Name.String()+" references it")
				marked = append(marked, other)
			default:
				other.setKind(tenancy.KindGlobal, "it holds children of the global table "+current.Name.String())
				marked = append(marked, other)
			}
		}
	}
}

func (node *node) hasReferenceTo(other *node) bool {
	return slices.ContainsFunc(node.references, func(reference reference) bool { return reference.target == other.UnboundTable })
}
