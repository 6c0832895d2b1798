package changelog

import (
	"context"
	"fmt"

	"github.com/jackc/pgx/v5"
)

// The receive timeout counts feedback intervals, so that a pause of this process does not end the stream.
const (
	// From minSilentIntervals on, the reader asks the server what the sender does.
	minSilentIntervals = 8
	maxSilentIntervals = 40
)

// isSenderBusySQL is false if the slot's sender has ended, or waits for WAL or for its client. It would then have answered a request for a reply.
const isSenderBusySQL = `SELECT EXISTS (SELECT FROM pg_replication_slots JOIN pg_stat_activity ON pid = active_pid
	WHERE slot_name = ` + slotNameSQL + ` AND coalesce(wait_event_type, '') NOT IN ('Client', 'Activity'))`

// streamSilence counts the feedback intervals that one read of the socket has lasted.
type streamSilence struct {
	readCount     int64
	intervalCount int
}

// checkSilence fails if the network has dropped the stream without closing it. A sender that decodes a large transaction can be silent for any time.
func (reader *Reader) checkSilence(ctx context.Context) error {
	silence := &reader.silence
	if readCount := reader.stream.readCount.Load(); readCount != silence.readCount || readCount%2 == 0 {
		*silence = streamSilence{readCount: readCount}
		return nil
	}
	silence.intervalCount++
	if silence.intervalCount < minSilentIntervals {
		return nil
	}
	var isBusy bool
	if err := reader.pool.Use(ctx, func(conn *pgx.Conn) error {
		return conn.QueryRow(ctx, isSenderBusySQL).Scan(&isBusy)
	}); err != nil {
		return fmt.Errorf("read the state of the WAL sender: %w", err)
	}
	if isBusy {
		silence.intervalCount = 0
	} else if silence.intervalCount >= maxSilentIntervals {
		return fmt.Errorf("the source's replication connection has been silent for %s, although its WAL sender is idle or has ended: %w", maxSilentIntervals*feedbackInterval, context.DeadlineExceeded)
	}
	return nil
}
