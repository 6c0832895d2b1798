package pg

import "time"

// SetSnapshotPingInterval lets a test use a short idle timeout.
func (pool *Pool) SetSnapshotPingInterval(interval time.Duration) {
	pool.snapshotPingInterval = interval
}
