package tenancy

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/cellshift/cellshift/internal/pg"
)

// InferOptions are the facts that a catalog does not show.
type InferOptions struct {
	Root TableName
	// Key is the root's tenant key column as an SQL identifier. It defaults to the primary key.
	Key string
	// Shared tables are known to be used by several tenants, so they own no other table.
	Shared []TableName
}

var (
	migrationTableNames = strings.Fields(`schema_migrations ar_internal_metadata alembic_version django_migrations
		flyway_schema_history databasechangelog databasechangeloglock goose_db_version knex_migrations
		knex_migrations_lock _prisma_migrations _sqlx_migrations sequelize_meta _efmigrations_history`)
	userTableNames = []string{"users", "user", "auth_user"}
)

// Infer drafts a tenancy file from the foreign keys and names in the catalog behind querier.
// It reads no application data, except for a sample of each polymorphic type column.
func Infer(ctx context.Context, querier pg.Querier, options InferOptions) (*Draft, error) {
	catalog, err := loadCatalog(ctx, querier)
	if err != nil {
		return nil, err
	}
	inference := &inference{catalog: catalog, nodes: map[*relation]*node{}}
	if err := inference.findRoot(options); err != nil {
		return nil, err
	}
	finder := newReferenceFinder(catalog)
	for _, relation := range catalog.relations {
		references, notes, err := finder.listReferences(ctx, querier, relation)
		if err != nil {
			return nil, err
		}
		inference.nodes[relation] = &node{relation: relation, references: references, notes: notes}
	}
	for _, name := range options.Shared {
		relation := catalog.byName[name]
		if relation == nil || relation == inference.root {
			return nil, fmt.Errorf("shared table %s does not exist, or is the root table", name)
		}
		inference.nodes[relation].setKind(KindShared, "")
	}
	inference.classifyByName()
	inference.classifyOwned()
	inference.classifyReferenced()
	return inference.buildDraft(), nil
}

// node is a table in the graph of references.
type node struct {
	*relation
	references []reference
	// parents has the candidates for an owned table's rule, and then the rule.
	parents      []reference
	isClassified bool
	kind         Kind
	guess        string
	notes        []string
	distance     int // links to the root
}

func (node *node) setKind(kind Kind, guess string) {
	node.isClassified, node.kind, node.guess = true, kind, guess
}

func (node *node) isOwned() bool { return node.isClassified && node.kind == KindOwned }

type inference struct {
	catalog *catalog
	root    *relation
	rootKey Column
	nodes   map[*relation]*node
}

func (inference *inference) listNodes() []*node {
	return mapSlice(inference.catalog.relations, func(relation *relation) *node { return inference.nodes[relation] })
}

func (inference *inference) findRoot(options InferOptions) error {
	config := &Config{root: options.Root}
	var err error
	if options.Key != "" {
		if config.rootKey.name, err = parseColumnName(options.Key); err != nil {
			return err
		}
	} else if root := inference.catalog.byName[options.Root]; root != nil {
		key, found := root.getPrimaryColumn()
		if !found {
			return fmt.Errorf("root table %s has no single-column primary key: name the tenant key column", root.Name)
		}
		config.rootKey.name = key.Name
	}
	binder := &binder{config: config, catalog: inference.catalog, schema: &Schema{}}
	if !binder.bindRoot() {
		return fmt.Errorf("invalid root: %s", binder.errorList[0].Cause)
	}
	inference.root, inference.rootKey = inference.catalog.byName[options.Root], binder.schema.RootKey
	return nil
}

func (inference *inference) classifyByName() {
	for _, current := range inference.listNodes() {
		name := toSnakeCase(current.Name.Name)
		requiresRoot := slices.ContainsFunc(current.references, func(reference reference) bool { return reference.target == inference.root && reference.isMandatory() })
		switch {
		case current.isClassified || current.relation == inference.root:
		case slices.Contains(migrationTableNames, name):
			current.setKind(KindLocal, "")
		case slices.Contains(userTableNames, name) && !requiresRoot:
			current.setKind(KindShared, "a user can belong to several tenants")
		}
	}
}

// classifyOwned marks the tables from which references lead to the root, nearest first, and chooses their rules.
func (inference *inference) classifyOwned() {
	root := inference.nodes[inference.root]
	root.setKind(KindOwned, "")
	if root.parents = root.listTreeReferences(); len(root.parents) > 0 {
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
			current.setKind(KindOwned, "")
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
		return reference.target != node.relation || reference.isWeak() || !strings.Contains(toSnakeCase(reference.column.Name), "parent")
	})
}

// chooseParents picks the best mandatory reference, or else all optional ones.
func (inference *inference) chooseParents(current *node) {
	candidates := slices.DeleteFunc(slices.Clone(current.parents), func(reference reference) bool {
		return !inference.reachesRoot(reference.target, map[*relation]bool{current.relation: true})
	})
	slices.SortStableFunc(candidates, func(left, right reference) int {
		return cmp.Or(
			compareBooleans(right.isMandatory(), left.isMandatory()),
			compareBooleans(left.guess != "" && left.guess != guessByName, right.guess != "" && right.guess != guessByName),
			compareBooleans(current.endsWithNoun(left.column), current.endsWithNoun(right.column)),
			cmp.Compare(inference.nodes[left.target].distance, inference.nodes[right.target].distance),
			compareBooleans(left.guess != "", right.guess != ""),
			compareBooleans(right.onDelete == ActionCascade, left.onDelete == ActionCascade),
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
			guesses = appendDistinct(guesses, fmt.Sprintf("%s has no foreign key (%s)", parent.column.Name, parent.guess))
		}
	}
	current.guess = strings.Join(guesses, "; ")
}

// endsWithNoun is true for group_id in rules_groups: by convention, a join table's owner comes first.
func (node *node) endsWithNoun(column Column) bool {
	return strings.HasSuffix(toSnakeCase(node.Name.Name), "s_"+strings.TrimSuffix(toSnakeCase(column.Name), "_id")+"s")
}

// reachesRoot reports whether parents lead from start to the root without passing through excluded.
func (inference *inference) reachesRoot(start *relation, excluded map[*relation]bool) bool {
	if excluded[start] {
		return false
	}
	excluded[start] = true
	return start == inference.root || slices.ContainsFunc(inference.nodes[start].parents, func(parent reference) bool {
		return inference.reachesRoot(parent.target, excluded)
	})
}

// classifyReferenced marks the tables whose rows must be on a tenant's cell, although no tenant owns them.
func (inference *inference) classifyReferenced() {
	queue := slices.DeleteFunc(inference.listNodes(), func(current *node) bool { return !current.isClassified })
	for ; len(queue) > 0; queue = queue[1:] {
		for _, reference := range queue[0].references {
			target := inference.nodes[reference.target]
			if target.isClassified || reference.guess != "" && reference.guess != guessByName {
				continue
			}
			if len(target.references) == 0 && !slices.ContainsFunc(target.Columns, func(column Column) bool { return column.dataType.getClass() == classTime }) {
				target.setKind(KindReference, queue[0].Name.String()+" references it, and it looks like a lookup table; use shared if cells insert rows")
			} else {
				target.setKind(KindShared, queue[0].Name.String()+" references it; use reference if every cell has the same rows")
			}
			queue = append(queue, target)
		}
	}
}
