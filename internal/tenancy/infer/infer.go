// Package infer drafts a tenancy file from a database's catalog.
package infer

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/cellshift/cellshift/internal/pg"
	"github.com/cellshift/cellshift/internal/tenancy"
	"github.com/cellshift/cellshift/internal/util/sliceutil"
)

// Options are the facts that a catalog does not show.
type Options struct {
	Root tenancy.TableName
	// Key is the root's tenant key column as an SQL identifier. It defaults to the primary key.
	Key string
	// Shared tables are known to be used by several tenants, so they own no other table.
	Shared []tenancy.TableName
	// GlobalHome is the cell that a draft with global tables names as their home. It defaults to DefaultGlobalHome.
	GlobalHome string
	// Columns has the target of each column of a name that has no foreign key, in all tables.
	Columns ColumnTargets
}

// DefaultGlobalHome is the name of the first cell in the documentation.
const DefaultGlobalHome = "cell-1"

var userTableNames = []string{"users", "user", "auth_user"}

// CreateDraft drafts a tenancy file from the foreign keys and names in the catalog behind querier.
// It reads no application data, except for the root table, samples of type columns and of references, and whether a lookup table has rows.
func CreateDraft(ctx context.Context, querier pg.Querier, options Options) (*Draft, error) {
	catalog, err := tenancy.LoadUnboundCatalog(ctx, querier)
	if err != nil {
		return nil, err
	}
	inference := &inference{catalog: catalog, nodes: map[*tenancy.UnboundTable]*node{}}
	inference.root, inference.rootKey, err = catalog.FindRoot(options.Root, options.Key)
	if err != nil {
		return nil, err
	}
	finder := newReferenceFinder(catalog)
	if finder.answers, err = options.Columns.findTables(catalog); err != nil {
		return nil, err
	}
	if err := finder.findSubtypes(ctx, querier); err != nil {
		return nil, err
	}
	for _, relation := range catalog.Tables {
		inference.nodes[relation] = &node{UnboundTable: relation}
		if err := finder.findReferences(ctx, querier, inference.nodes[relation]); err != nil {
			return nil, err
		}
	}
	if err := inference.findTenantContainers(ctx, querier); err != nil {
		return nil, err
	}
	for _, name := range options.Shared {
		relation := catalog.GetTable(name)
		if relation == nil || relation == inference.root {
			return nil, fmt.Errorf("shared table %s does not exist, or is the root table", name)
		}
		inference.nodes[relation].setKind(tenancy.KindShared, "")
	}
	inference.classifyByName()
	inference.classifyOwned()
	inference.classifyDependent()
	if err := inference.classifyGlobal(ctx, querier); err != nil {
		return nil, err
	}
	if err := inference.findEmptyLookupTables(ctx, querier); err != nil {
		return nil, err
	}
	if err := inference.findSequences(ctx, querier); err != nil {
		return nil, err
	}
	draft := inference.buildDraft(cmp.Or(options.GlobalHome, DefaultGlobalHome), options.Columns)
	return draft, draft.addUniqueKeys(ctx, querier)
}

// node is a table in the graph of references.
type node struct {
	*tenancy.UnboundTable
	references []reference
	// unresolved has the columns that are named like a reference, and have no known target.
	unresolved []tenancy.Column
	// unrelated has the columns that are no references, as Options.Columns says.
	unrelated []tenancy.Column
	// isInTenantSchema is true if the table's schema appears to belong to one tenant.
	isInTenantSchema bool
	// isEmptyLookupTable is true if no row supports the guess KindReference, so that the draft only suggests it.
	isEmptyLookupTable bool
	// parents has the candidates for an owned table's rule, and then the rule.
	parents      []reference
	isClassified bool
	kind         tenancy.Kind
	guess        string
	notes        []string
	distance     int // links to the root
}

func (node *node) setKind(kind tenancy.Kind, guess string) {
	node.isClassified, node.kind, node.guess = true, kind, guess
}

func (node *node) isOwned() bool { return node.isClassified && node.kind == tenancy.KindOwned }

type inference struct {
	catalog *tenancy.UnboundCatalog
	root    *tenancy.UnboundTable
	rootKey tenancy.Column
	nodes   map[*tenancy.UnboundTable]*node
	// containers has the schemas and databases that are named after a tenant.
	containers []tenancy.Container
	sequences  []sequenceSuggestion
}

func (inference *inference) listNodes() []*node {
	return sliceutil.Map(inference.catalog.Tables, func(relation *tenancy.UnboundTable) *node { return inference.nodes[relation] })
}

func (inference *inference) classifyByName() {
	for _, current := range inference.listNodes() {
		name := toSnakeCase(current.Name.Name)
		requiresRoot := slices.ContainsFunc(current.references, func(reference reference) bool { return reference.target == inference.root && reference.isMandatory() })
		switch {
		case current.isClassified || current.isInTenantSchema || current.UnboundTable == inference.root:
		case tenancy.IsMigrationHistory(name) && len(current.references) == 0:
			current.setKind(tenancy.KindLocal, "")
		case slices.Contains(userTableNames, name) && !requiresRoot:
			current.setKind(tenancy.KindShared, "a user can belong to several tenants")
		}
	}
}

// classifyOwned marks the tables from which references lead to the root, nearest first, and chooses their rules.
func (inference *inference) classifyOwned() {
	root := inference.nodes[inference.root]
	root.setKind(tenancy.KindOwned, "")
	root.parents = root.listTreeReferences()
	if len(root.parents) > 0 {
		root.guess = "a tenant is a top-level row with its descendants"
	}
	isParent := func(reference reference) bool {
		return inference.nodes[reference.target].isOwned() && !reference.isWeak()
	}
	var owned []*node
	for distance := 1; ; distance++ {
		level := slices.DeleteFunc(inference.listNodes(), func(current *node) bool {
			return current.isClassified || !slices.ContainsFunc(current.references, isParent)
		})
		if len(level) == 0 {
			break
		}
		for _, current := range level {
			current.setKind(tenancy.KindOwned, "")
			current.distance = distance
		}
		owned = append(owned, level...)
	}
	for _, current := range owned {
		current.parents = slices.DeleteFunc(slices.Clone(current.references), func(reference reference) bool { return !isParent(reference) })
	}
	for _, current := range owned {
		inference.chooseParents(current)
	}
}

// listTreeReferences returns the table's optional references to itself that are named after a parent.
func (node *node) listTreeReferences() []reference {
	return slices.DeleteFunc(slices.Clone(node.references), func(reference reference) bool {
		return reference.target != node.UnboundTable || reference.isWeak() || !strings.Contains(toSnakeCase(reference.column.Name), "parent")
	})
}

// chooseParents picks the best mandatory reference, or else all optional ones.
func (inference *inference) chooseParents(current *node) {
	candidates := slices.DeleteFunc(slices.Clone(current.parents), func(reference reference) bool {
		return !inference.reachesRoot(reference.target, map[*tenancy.UnboundTable]bool{current.UnboundTable: true})
	})
	slices.SortStableFunc(candidates, func(left, right reference) int {
		return cmp.Or(
			sliceutil.CompareBooleans(right.isMandatory(), left.isMandatory()),
			sliceutil.CompareBooleans(left.isIndirectGuess(), right.isIndirectGuess()),
			sliceutil.CompareBooleans(current.endsWithNoun(left.column), current.endsWithNoun(right.column)),
			cmp.Compare(inference.nodes[left.target].distance, inference.nodes[right.target].distance),
			sliceutil.CompareBooleans(left.guess != "", right.guess != ""),
			sliceutil.CompareBooleans(right.onDelete == tenancy.ActionCascade, left.onDelete == tenancy.ActionCascade),
			cmp.Compare(len(left.column.Name), len(right.column.Name)),
		)
	})
	var guesses []string
	if best := candidates[0]; best.isMandatory() {
		current.parents = candidates[:1]
		for _, other := range candidates[1:] {
			if other.isMandatory() && (other.target == best.target || !inference.holdsTenantKey(best)) {
				guesses = append(guesses, other.column.Name+" could be the owner instead")
			}
		}
	} else {
		current.parents = slices.Concat(candidates, current.listTreeReferences())
		guesses = append(guesses, "a row that matches no rule stays on the source")
	}
	for _, parent := range current.parents {
		if parent.guess != "" {
			guesses = sliceutil.AppendDistinct(guesses, fmt.Sprintf("%s has no foreign key (%s)", parent.column.Name, parent.guess))
		}
	}
	current.guess = strings.Join(guesses, "; ")
}

// endsWithNoun is true for group_id in rules_groups: by convention, a join table's owner comes first.
func (node *node) endsWithNoun(column tenancy.Column) bool {
	return strings.HasSuffix(toSnakeCase(node.Name.Name), "s_"+strings.TrimSuffix(toSnakeCase(column.Name), "_id")+"s")
}

// reachesRoot reports whether parents lead from start to the root without passing through excluded.
func (inference *inference) reachesRoot(start *tenancy.UnboundTable, excluded map[*tenancy.UnboundTable]bool) bool {
	if excluded[start] {
		return false
	}
	excluded[start] = true
	return start == inference.root || slices.ContainsFunc(inference.nodes[start].parents, func(parent reference) bool {
		return inference.reachesRoot(parent.target, excluded)
	})
}
