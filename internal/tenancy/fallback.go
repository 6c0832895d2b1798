package tenancy

import "slices"

// HasFallbackDescendants reports whether a descendant row can pass to a later any_of
// alternative when a row of this table appears, disappears or loses its tenant. Such a
// change can move the descendant into or out of a tenant that does not own the changed row.
func (table *Table) HasFallbackDescendants() bool {
	visited := []*Table{table}
	for index := 0; index < len(visited); index++ {
		for _, link := range visited[index].Children {
			if link.HasFallback() {
				return true
			}
			if !slices.Contains(visited, link.Child) {
				visited = append(visited, link.Child)
			}
		}
	}
	return false
}

// HasFallback reports whether a later alternative can apply to a row whose parent yields no tenant.
func (link *ParentLink) HasFallback() bool {
	alternatives := link.Child.alternatives
	position := slices.IndexFunc(alternatives, func(candidate *alternative) bool { return candidate.link == link })
	return slices.ContainsFunc(alternatives[position+1:], func(later *alternative) bool {
		return !slices.Contains(later.precedingLinks, link) && !link.conditions.excludes(later.conditions)
	})
}
