package preflight

import (
	"context"
	"fmt"

	cellshiftv1 "github.com/cellshift/cellshift/api/cellshift/v1"
	"github.com/cellshift/cellshift/internal/domain"
	"github.com/cellshift/cellshift/internal/feature/idrange"
	"github.com/cellshift/cellshift/internal/pg"
	"github.com/cellshift/cellshift/internal/tenancy"
)

// CheckSignUpCells refuses a new cell whose sign-ups would stop, since by default only firstName accepts chosen tenant keys.
func CheckSignUpCells(ctx context.Context, querier pg.Querier, name, firstName domain.CellName, schema *tenancy.Schema) ([]*cellshiftv1.Problem, error) {
	if firstName == "" || firstName == name || len(schema.SignUpCells) > 0 {
		return nil, nil
	}
	if hasChosenKeys, err := idrange.HasChosenTenantKeys(ctx, querier, schema); err != nil || !hasChosenKeys {
		return nil, err
	}
	return []*problem{newUndeclared("sign-ups",
		fmt.Sprintf("table %s of cell %s has keys that the application has chosen, and cell %s could accept the same new key while no controller runs", schema.Root.Name, name, firstName),
		"name the one cell that receives such sign-ups under "+tenancy.SignUpCellsKey+" in the tenancy file; see docs/sign-ups.md",
		tenancy.NewListDeclaration(tenancy.SignUpCellsKey, string(firstName),
			"The other cells then refuse a new tenant with a chosen key, unless `tenant create` has registered it. Write \"*\" instead if no two sign-ups can have one key."))}, nil
}
