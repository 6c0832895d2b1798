package cells

import (
	"context"
	"sync"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/cellshift/cellshift/internal/pg"
)

const (
	// usageLifetime is how long a count of the free connections is used. It exceeds the duration of a login.
	usageLifetime = 250 * time.Millisecond
	usageTimeout  = time.Second
)

// connectionGate keeps the pools for reads and writes from growing into the headroom
// of the cell's clients, which can have opened connections since Capacity was read.
type connectionGate struct {
	checks *pg.Pool

	mutex    sync.Mutex
	readTime time.Time
	// allowance is the number of connections that can be opened before the next count.
	allowance int
	// admitTimes has the recent admissions, whose connections a count can miss.
	admitTimes []time.Time
}

func (gate *connectionGate) admitConnection(ctx context.Context) bool {
	gate.mutex.Lock()
	defer gate.mutex.Unlock()
	if time.Since(gate.readTime) >= usageLifetime {
		for len(gate.admitTimes) > 0 && time.Since(gate.admitTimes[0]) >= usageLifetime {
			gate.admitTimes = gate.admitTimes[1:]
		}
		gate.allowance = gate.countAvailable(ctx) - len(gate.admitTimes)
		gate.readTime = time.Now()
	}
	if gate.allowance <= 0 {
		return false
	}
	gate.allowance--
	gate.admitTimes = append(gate.admitTimes, time.Now())
	return true
}

// countAvailable returns 1 after an error, so that the new connection reports the cell's state.
func (gate *connectionGate) countAvailable(ctx context.Context) int {
	ctx, cancel := context.WithTimeout(ctx, usageTimeout)
	defer cancel()
	var usage pg.ConnectionUsage
	if err := gate.checks.Use(ctx, func(conn *pgx.Conn) (err error) {
		usage, err = pg.ReadConnectionUsage(ctx, conn)
		return err
	}); err != nil {
		return 1
	}
	// The remainder of fixedSessions is opened without the gate, in a cutover at the latest.
	return usage.GetFreeCount() - usage.GetHeadroom() - sessionsPerJob
}
