package infer

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/cellshift/cellshift/internal/pg"
	"github.com/cellshift/cellshift/internal/tenancy"
)

const maxListedContainers = 3

// findTenantContainers marks the schemas that are named after a tenant, or have the same tables as another schema.
func (inference *inference) findTenantContainers(ctx context.Context, querier pg.Querier) (err error) {
	tableNames := map[string][]string{}
	for _, current := range inference.listNodes() {
		if current.Name.Schema != inference.root.Name.Schema {
			tableNames[current.Name.Schema] = append(tableNames[current.Name.Schema], current.Name.Name)
		}
	}
	inference.containers, err = tenancy.FindContainers(ctx, querier, inference.root.Table, inference.rootKey, slices.Collect(maps.Keys(tableNames)), "")
	isTenantSchema, schemaCounts := map[string]bool{}, map[string]int{}
	for _, names := range tableNames {
		schemaCounts[strings.Join(names, "\x00")]++
	}
	for schema, names := range tableNames {
		isTenantSchema[schema] = schemaCounts[strings.Join(names, "\x00")] > 1
	}
	for _, container := range inference.containers {
		if container.Kind == "schema" {
			isTenantSchema[container.Name] = true
		}
	}
	for _, current := range inference.listNodes() {
		current.isInTenantSchema = isTenantSchema[current.Name.Schema]
	}
	return err
}

// listWarnings omits a schema whose tables all have a rule, since a move copies those.
func (inference *inference) listWarnings() (warnings []string) {
	namesByKind := map[string][]string{}
	for _, current := range inference.listNodes() {
		if current.isInTenantSchema && !current.isClassified {
			namesByKind["schema"] = append(namesByKind["schema"], current.Name.Schema)
		}
	}
	for _, container := range inference.containers {
		if container.Kind != "schema" {
			namesByKind[container.Kind] = append(namesByKind[container.Kind], container.Name)
		}
	}
	for _, kind := range slices.Sorted(maps.Keys(namesByKind)) {
		names := slices.Compact(namesByKind[kind])
		warnings = append(warnings, fmt.Sprintf("a %s per tenant is not supported, and such a tenant cannot move: found %d, including %q",
			kind, len(names), names[:min(len(names), maxListedContainers)]))
	}
	return warnings
}
