package testcluster

// RegisterGuardedCells is RegisterCells, followed by the `tenancy apply` that guards the ordinary role.
// A session of GetAppDSN must then call cellshift.check_owner, and one of GetUnguardedDSN need not.
func (c *Cluster) RegisterGuardedCells(tenancyFile string) {
	c.t.Helper()
	c.RegisterCells(tenancyFile)
	c.MustRun("tenancy", "apply", c.WriteTenancyFile("tenancy.yaml", tenancyFile+"\n---\nguarded_roles: [app]\n"))
}
