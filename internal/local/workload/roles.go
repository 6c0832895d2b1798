package workload

import (
	"fmt"

	"github.com/cellshift/cellshift/internal/local/postgres"
	"github.com/cellshift/cellshift/internal/tenancy"
)

// GetGuardedTenancyFile is GetTenancyFile with the ordinary role in guarded_roles. A cell that has tenants enforces that once the file is applied after `cell add`.
func (dataset *Dataset) GetGuardedTenancyFile() []byte {
	return fmt.Appendf(dataset.GetTenancyFile(), "%s: [%s]\n", tenancy.GuardedRolesKey, postgres.AppRole)
}
