// Package guardedrole keeps the sessions of a guarded role away from tenants' tables until they name a tenant.
//
// Each guarded role gets a restricted role as its default role in the cell's database. That role has a copy of the guarded
// role's privileges on every object that holds no tenant's rows. cellshift.check_owner and the routers restore the login's
// own role for a tenant's transaction. A table that is created later has no grant to it, and so is refused from its first row.
//
// The guard prevents mistakes, and is no access control: a session can still run SET ROLE NONE.
package guardedrole
