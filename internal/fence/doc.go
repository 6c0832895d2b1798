// Package fence installs and operates the guard inside a cell's database that lets
// only the owning cell accept a tenant's reads and writes, and that logs the keys
// which an exporting tenant changes.
//
// The logic is in the embedded SQL files; docs/internals/fence.md describes it. A conn
// argument is a session from pg.Connect with no open transaction. Every call is
// idempotent, and every change of state is a compare-and-swap, so a call that a
// paused process delivers late is harmless.
package fence

const (
	// MessagePrefix is the prefix of the logical messages that carry changed keys.
	MessagePrefix = "cellshift"
	// Publication is the empty publication through which pgoutput sends the messages.
	Publication = "cellshift"
)
