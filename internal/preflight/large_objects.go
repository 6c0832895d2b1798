package preflight

import (
	"context"
	"fmt"

	"github.com/cellshift/cellshift/internal/tenancy"
)

const largeObjectsName = "large objects"

// checkLargeObjects refuses a source that has any. No search of the rows could replace it: an OID can be in a column of any type, or inside a document.
func (r *run) checkLargeObjects(ctx context.Context) ([]*problem, error) {
	if r.SourceSchema.AllowedDifferences.Matches(largeObjectsName) {
		return nil, nil
	}
	var firstOID *uint32
	if err := r.sessions.useSession(ctx, func(current session) error {
		return current.source.QueryRow(ctx, "SELECT min(oid) FROM pg_largeobject_metadata").Scan(&firstOID)
	}); err != nil || firstOID == nil {
		return nil, err
	}
	return []*problem{newUndeclared("unsupported",
		fmt.Sprintf("cell %s has large objects, such as %d, which are not moved; a column of any type can hold such an OID", r.SourceName, *firstOID),
		fmt.Sprintf("store their content in bytea or text columns, and delete them with lo_unlink; or, if no tenant uses one, add %q to allowed_differences in the tenancy file", largeObjectsName),
		tenancy.NewListDeclaration(tenancy.AllowedDifferencesKey, largeObjectsName, "No row of a tenant refers to a large object. They stay on their cell."))}, nil
}
