package cells

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/cellshift/cellshift/internal/domain"
	"github.com/cellshift/cellshift/internal/pg"
)

// controlReuseTime is how long a finished job's control connection stays open for the next job. It is also how long jobs rely
// on the primary that a new connection has found, since only a new connection detects a failover whose old primary still runs.
const controlReuseTime = 2 * time.Second

// resetTimeout bounds the delay that a silent cell causes for the tenant's next job.
const resetTimeout = 100 * time.Millisecond

// idleControls has the control connections of finished jobs. Their sessions have compiled the fence's functions.
type idleControls struct {
	mutex sync.Mutex
	conns []*pgx.Conn
	// confirmedAt is when a new connection last reached the pools' primary.
	confirmedAt time.Time
	isClosed    bool
}

func (idle *idleControls) confirmPrimary() {
	idle.mutex.Lock()
	defer idle.mutex.Unlock()
	idle.confirmedAt = time.Now()
}

// takeConn returns nil if the caller must connect.
func (idle *idleControls) takeConn() *pgx.Conn {
	idle.mutex.Lock()
	defer idle.mutex.Unlock()
	if len(idle.conns) == 0 || time.Since(idle.confirmedAt) > controlReuseTime {
		return nil
	}
	conn := idle.conns[0]
	idle.conns = idle.conns[1:]
	return conn
}

// addConn takes over conn, and closes it unless its session can be reset.
func (idle *idleControls) addConn(conn *pgx.Conn) {
	ctx, cancel := context.WithTimeout(context.Background(), resetTimeout)
	defer cancel()
	isKept := pg.ResetSession(ctx, conn) == nil
	idle.mutex.Lock()
	if isKept = isKept && !idle.isClosed; isKept {
		idle.conns = append(idle.conns, conn)
	}
	idle.mutex.Unlock()
	if !isKept {
		pg.Close(conn)
		return
	}
	time.AfterFunc(controlReuseTime, func() { idle.closeConns(func(other *pgx.Conn) bool { return other == conn }) })
}

func (idle *idleControls) closeConns(isSelected func(*pgx.Conn) bool) {
	idle.mutex.Lock()
	selected := slices.DeleteFunc(slices.Clone(idle.conns), func(conn *pgx.Conn) bool { return !isSelected(conn) })
	idle.conns = slices.DeleteFunc(idle.conns, isSelected)
	idle.mutex.Unlock()
	for _, conn := range selected {
		pg.Close(conn)
	}
}

func (idle *idleControls) close() {
	idle.mutex.Lock()
	idle.isClosed = true
	idle.mutex.Unlock()
	idle.closeConns(func(*pgx.Conn) bool { return true })
}

// openControl sets endpoint.Control and endpoint.Pools.
func (registry *Registry) openControl(ctx context.Context, endpoint *Endpoint, dsn domain.DSN) (err error) {
	if pools := registry.retainExistingPools(dsn); pools != nil {
		if conn := pools.idleControls.takeConn(); conn != nil {
			endpoint.Control, endpoint.Pools = conn, pools
			return nil
		}
		pools.Release()
	}
	endpoint.Control, err = pg.Connect(ctx, dsn)
	if err == nil {
		endpoint.Pools, err = registry.retainPrimaryPools(ctx, endpoint.Name, dsn, endpoint.Control)
	}
	return err
}

// KeepControl leaves the control connection to the cell's next job. Call it before Close, and only if the job's
// try has not failed, since a failure can be the connection's.
func (endpoint *Endpoint) KeepControl() {
	if !endpoint.Capacity.isScarce() {
		endpoint.idleControls.addConn(endpoint.Control)
		endpoint.Control = nil
	}
}
