package pg

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/jackc/pgx/v5"
)

const (
	// originSlotsSQL is the number of replication origins that a server can track.
	originSlotsSQL = `coalesce(current_setting('max_active_replication_origins', true), current_setting('max_replication_slots'))::int`
	// defaultOriginSlots is assumed for a standby that cannot be asked.
	defaultOriginSlots = 10
)

type originSlotRecord struct {
	slotCount int32
	readAt    time.Time
}

// originSlotRecords has an originSlotRecord for the addresses of each cell.
var originSlotRecords sync.Map

// GetOriginSlotCount returns how many replication origins conn's server and each of its standbys can track, as of at most
// maxAge ago. A standby can have fewer slots than its primary, and terminates when it replays an origin beyond them.
func GetOriginSlotCount(ctx context.Context, conn *pgx.Conn, maxAge time.Duration) (int32, error) {
	hostAddresses, hosts := SplitHosts(conn.Config())
	addresses := strings.Join(slices.Sorted(slices.Values(hostAddresses)), ",")
	if cached, isCached := originSlotRecords.Load(addresses); isCached && time.Since(cached.(originSlotRecord).readAt) < maxAge {
		return cached.(originSlotRecord).slotCount, nil
	}
	var slotCount, standbyCount int32
	err := conn.QueryRow(ctx, `SELECT `+originSlotsSQL+`, (SELECT count(*) FROM pg_stat_activity WHERE backend_type = 'walsender' AND datid IS NULL)
		+ (SELECT count(*) FROM pg_replication_slots WHERE slot_type = 'physical' AND NOT active)`).Scan(&slotCount, &standbyCount)
	if err != nil {
		return 0, fmt.Errorf("read the number of replication origin slots: %w", err)
	}
	var mutex sync.Mutex
	var queries sync.WaitGroup
	unknownCount := max(standbyCount, int32(len(hosts)-1))
	for _, host := range hosts {
		if len(hosts) == 1 {
			break
		}
		queries.Go(func() {
			standbySlotCount, isKnown := readStandbyOriginSlots(ctx, host)
			mutex.Lock()
			defer mutex.Unlock()
			if isKnown {
				slotCount, unknownCount = min(slotCount, standbySlotCount), unknownCount-1
			}
		})
	}
	queries.Wait()
	if unknownCount > 0 {
		slotCount = min(slotCount, defaultOriginSlots)
	}
	originSlotRecords.Store(addresses, originSlotRecord{slotCount: slotCount, readAt: time.Now()})
	return slotCount, nil
}

// readStandbyOriginSlots returns false if the host is not a standby or does not answer.
func readStandbyOriginSlots(ctx context.Context, config *pgx.ConnConfig) (slotCount int32, isKnown bool) {
	ctx, cancel := context.WithTimeout(ctx, standbyTimeout)
	defer cancel()
	conn, err := connectToAnyServer(ctx, config)
	if err != nil {
		return 0, false
	}
	defer Close(conn)
	err = conn.QueryRow(ctx, `SELECT `+originSlotsSQL+` WHERE pg_is_in_recovery()`, pgx.QueryExecModeExec).Scan(&slotCount)
	return slotCount, err == nil
}
