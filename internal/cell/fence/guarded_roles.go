package fence

// RestrictedRolePrefix starts the name of the role in which the sessions of a guarded role start. See package guardedrole.
const RestrictedRolePrefix = "cellshift_restricted_"
