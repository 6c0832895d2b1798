package pg

// The server takes any replication connection whose name matches synchronous_standby_names
// for a standby, also the one through which a mover reads the log.
const (
	// IsSynchronousCandidateSQL is true if the server counts a mover's acknowledgements for its commits.
	IsSynchronousCandidateSQL = `(current_setting('synchronous_standby_names') ~* '[*]|(^|[\s,("])cellshift($|[\s,)"])')`
	// CanDisplaceStandbySQL is true if the server can also wait for a mover instead of a real standby.
	CanDisplaceStandbySQL = `(` + IsSynchronousCandidateSQL + ` AND current_setting('synchronous_standby_names') !~* '^\s*ANY\s')`
)
