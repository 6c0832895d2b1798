package infer

import (
	"cmp"
	"slices"

	"github.com/cellshift/cellshift/internal/tenancy"
	"github.com/cellshift/cellshift/internal/util/sliceutil"
)

// classifyDependent marks the tables that are tied to the owned ones in another way than by a chain of owners.
// Afterwards no table without a rule references a row that a move deletes.
func (inference *inference) classifyDependent() {
	for hasChanged := true; hasChanged; {
		inference.classifyReferenced()
		hasChanged = inference.classifyChildren()
	}
	for _, current := range inference.listNodes() {
		switch {
		case current.isInTenantSchema:
		case current.isOwned() && current.UnboundTable != inference.root && !slices.ContainsFunc(current.parents, reference.isMandatory):
			inference.addSharedParent(current)
		case !current.isClassified && len(current.references) > 0 && inference.isLookupTable(current, nil) &&
			!slices.ContainsFunc(current.references, func(other reference) bool { return !inference.nodes[other.target].isClassified }):
			current.setKind(tenancy.KindReference, "all its references lead to lookup tables")
		}
	}
}

// isMoved reports whether a move can take rows of the table from their cell.
func (node *node) isMoved() bool {
	return node.isOwned() || node.isClassified && node.kind == tenancy.KindShared
}

// classifyReferenced marks the tables whose rows must be on a tenant's cell, although no tenant owns them.
func (inference *inference) classifyReferenced() {
	queue := slices.DeleteFunc(inference.listNodes(), func(current *node) bool { return !current.isClassified })
	for ; len(queue) > 0; queue = queue[1:] {
		for _, reference := range queue[0].references {
			target := inference.nodes[reference.target]
			if target.isClassified || target.isInTenantSchema || reference.guess != "" && reference.guess != guessByName {
				continue
			}
			if inference.isLookupTable(target, nil) {
				target.setKind(tenancy.KindReference, queue[0].Name.String()+" references it, and it looks like a lookup table; use shared if cells insert rows")
			} else {
				target.setKind(tenancy.KindShared, queue[0].Name.String()+" references it; use reference if every cell has the same rows")
			}
			queue = append(queue, target)
		}
	}
}

// isLookupTable is true if neither the table nor any that it references has a timestamp or a tenant's rows.
func (inference *inference) isLookupTable(current *node, visited []*node) bool {
	if slices.Contains(visited, current) {
		return true
	}
	return !current.isMoved() && !slices.ContainsFunc(current.Columns, tenancy.Column.IsTime) &&
		!slices.ContainsFunc(current.references, func(reference reference) bool {
			return !inference.isLookupTable(inference.nodes[reference.target], append(visited, current))
		})
}

// classifyChildren gives a parent rule to each table that has none and references a moved one. It reports whether there was any.
func (inference *inference) classifyChildren() (hasChanged bool) {
	for _, current := range inference.listNodes() {
		candidates := slices.DeleteFunc(slices.Clone(current.references), func(reference reference) bool { return !inference.nodes[reference.target].isMoved() })
		if current.isClassified || current.isInTenantSchema || len(candidates) == 0 {
			continue
		}
		// A row that names a tenant's row belongs to that tenant, whichever shared row it also names.
		isOwner := func(reference reference) bool {
			return inference.reachesRoot(reference.target, map[*tenancy.UnboundTable]bool{})
		}
		slices.SortStableFunc(candidates, func(left, right reference) int {
			return cmp.Or(sliceutil.CompareBooleans(isOwner(right), isOwner(left)), sliceutil.CompareBooleans(right.isMandatory(), left.isMandatory()),
				sliceutil.CompareBooleans(left.guess != "", right.guess != ""))
		})
		if index := slices.IndexFunc(candidates, reference.isMandatory); index >= 0 {
			candidates = candidates[:index+1]
		}
		guess := "its rows move with the row of " + candidates[0].target.Name.String() + " that they reference"
		if candidates[0].isWeak() {
			guess += ", although they outlive it"
		}
		current.setKind(tenancy.KindOwned, guess)
		current.parents, hasChanged = candidates, true
	}
	return hasChanged
}

// addSharedParent lets the rows that match none of the table's optional rules follow a shared row that they all have.
func (inference *inference) addSharedParent(current *node) {
	index := slices.IndexFunc(current.references, func(reference reference) bool {
		return reference.isMandatory() && inference.nodes[reference.target].kind == tenancy.KindShared
	})
	if index >= 0 {
		parent := current.references[index]
		current.parents = append(current.parents, parent)
		current.guess += describeSharedParent(parent.target)
	}
}

func describeSharedParent(parent *tenancy.UnboundTable) string {
	return ", unless its row of " + parent.Name.String() + " moves"
}
