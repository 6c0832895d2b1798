package pool

import (
	"sync"
	"time"
)

// ReadCommittedSQL precedes a statement of the router that must not depend on the session's isolation level and timeout.
const ReadCommittedSQL = "SET TRANSACTION ISOLATION LEVEL READ COMMITTED; SET LOCAL statement_timeout = 0; "

// globalTablesWait is the latest query of WaitForGlobalTables.
type globalTablesWait struct {
	mutex     sync.Mutex
	startTime time.Time
	err       error
}

// WaitForGlobalTables returns nil when the primary has every change of a global table that the home had committed before the call.
// The calls that have waited for one query share the next.
func (g *Group) WaitForGlobalTables() error {
	callTime := time.Now()
	primary, err := g.GetPrimary()
	if err != nil {
		return err
	}
	wait := &g.globalTablesWait
	wait.mutex.Lock()
	defer wait.mutex.Unlock()
	if !wait.startTime.After(callTime) {
		wait.startTime = time.Now()
		_, wait.err = primary.runQuery(ReadCommittedSQL + "SELECT cellshift.wait_for_global_tables()")
	}
	return wait.err
}
