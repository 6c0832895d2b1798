package preflight

import (
	"context"
	"fmt"
	"slices"

	"github.com/cellshift/cellshift/internal/tenancy"
)

// checkTenantContainers refuses a tenant that has a schema or a database of its own, which would stay on the source.
func (r *run) checkTenantContainers(ctx context.Context) (problems []*problem, err error) {
	schema := r.SourceSchema
	var schemaNames []string
	for _, table := range schema.Tables {
		if table.Kind != tenancy.KindOwned || table.IsOwnedByAssignment() {
			schemaNames = append(schemaNames, table.Name.Schema)
		}
	}
	for _, name := range schema.Unclassified {
		schemaNames = append(schemaNames, name.Schema)
	}
	slices.Sort(schemaNames)
	var containers []tenancy.Container
	err = r.sessions.useSession(ctx, func(current session) (err error) {
		containers, err = tenancy.FindContainers(ctx, current.source, schema.Root, schema.RootKey, slices.Compact(schemaNames), r.Tenant)
		return err
	})
	for _, container := range containers {
		if name := container.String() + ": tenant rows"; !schema.AllowedDifferences.Matches(name) {
			problems = append(problems, newBlocker("unsupported",
				fmt.Sprintf("%s on cell %s is named after column %s of tenant %q; a %s per tenant is not supported, and its rows would stay behind",
					container, r.SourceName, container.Column, r.Tenant, container.Kind),
				fmt.Sprintf("keep the tenant's rows in tables that have a tenancy rule; if the %s has none of its data, add %q to allowed_differences in the tenancy file", container.Kind, name)))
		}
	}
	return problems, err
}
