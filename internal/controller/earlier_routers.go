package controller

import (
	cellshiftv1 "github.com/cellshift/cellshift/api/cellshift/v1"
	"github.com/cellshift/cellshift/internal/controller/authority"
	"github.com/cellshift/cellshift/internal/tenancy"
)

// checkRoutersSupportGuardedRoles refuses a file that guards a role while a router of an earlier release runs, which reports no version.
// Its connections would start in the restricted role and never leave it. An invalid file passes, and its caller reports the mistakes.
func (c *controller) checkRoutersSupportGuardedRoles(file []byte) error {
	config, err := tenancy.ParseNewFile(file)
	hasGuardedRole := err == nil && len(config.GetRoles().Guarded) > 0
	for _, process := range c.presence.ListProcesses() {
		if hasGuardedRole && process.GetRole() == cellshiftv1.ProcessRole_PROCESS_ROLE_ROUTER && process.GetState() == cellshiftv1.ProcessState_PROCESS_STATE_UP && process.GetVersion() == "" {
			return authority.NewError(authority.ErrInvalidState, "router %s runs an earlier release, which cannot serve a role of %s: upgrade every router first", process.GetName(), tenancy.GuardedRolesKey)
		}
	}
	return nil
}
