package pool

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/cellshift/cellshift/internal/pg"
	"github.com/cellshift/cellshift/internal/schema/cellcode"
)

const (
	// barrierTimeout is the lag beyond which reads go to the primary.
	barrierTimeout = 100 * time.Millisecond
	// laggingDelay is how long a standby is avoided after a failed barrier.
	laggingDelay = time.Second
	// flushDelay is how long a barrier waits for the primary to flush its WAL unprompted.
	flushDelay = 2 * time.Millisecond
	// barrierIdleTimeout is how long a barrier keeps its goroutine without requests.
	barrierIdleTimeout = time.Minute
)

var errBarrierTimeout = errors.New("standby barrier timed out")

// SelectStandby returns a standby that is keeping up, in rotation, or nil.
func (g *Group) SelectStandby() *Server {
	first := g.nextStandby.Add(1)
	var candidates [8]*Server
	eligible := candidates[:0]
	for _, server := range g.servers {
		until := server.laggingUntil.Load()
		if server.standbyTimeline.Load() != 0 && (until == nil || time.Until(*until) < 0) {
			eligible = append(eligible, server)
		}
	}
	if len(eligible) == 0 {
		return nil
	}
	return eligible[first%uint64(len(eligible))]
}

// WaitForReplay returns once the standby has replayed all that the primary had written when the
// call began. A statement that starts afterwards sees every earlier commit, and an earlier seal.
// The result is the primary's code version at that time.
func (s *Server) WaitForReplay() (cellcode.VersionSample, error) {
	batch, err := s.replayBarrier.waitForCheck(s, (*Server).runReplayBarrier)
	if err != nil {
		return cellcode.VersionSample{}, err
	}
	return batch.codeVersion, nil
}

// WaitForVisibility returns once every commit that the standby showed when the call began is visible
// on the primary, which sends a commit to its standbys before it makes the commit visible. It fails if ownership has ended by then.
func (s *Server) WaitForVisibility(ownership Ownership) error {
	batch, err := s.visibilityBarrier.waitForCheck(s, (*Server).runVisibilityBarrier, ownership)
	if err == nil && !batch.ownerships[ownership] {
		return errOwnershipEnded
	}
	return err
}

func (s *Server) runReplayBarrier(primary *Server, batch *barrierBatch) error {
	row, err := primary.queryRow("SELECT pg_catalog.pg_current_wal_insert_lsn(), " + primaryTimelineSQL + ", " + cellcode.VersionSampleSQL)
	if err != nil {
		return err
	}
	if parseTimeline(row[1]) != s.standbyTimeline.Load() {
		return fmt.Errorf("standby is not on the primary's timeline %s", row[1])
	}
	batch.codeVersion = cellcode.ParseVersionSample(row[2:])
	// The insert position also covers commits with synchronous_commit=off, which are visible before they are flushed.
	position, start, isFlushed := row[0], time.Now(), false
	return pollUntilTrue(func() ([]string, error) {
		if !isFlushed && time.Since(start) > flushDelay {
			isFlushed = true
			// An idle primary leaves the last records of reads and open transactions unflushed.
			if _, err := primary.runQuery(`SET LOCAL synchronous_commit = local;
				SELECT pg_catalog.pg_logical_emit_message(true, 'cellshift_barrier', '')
				WHERE pg_catalog.pg_current_wal_flush_lsn() OPERATOR(pg_catalog.<) '` + position + `'`); err != nil {
				return nil, err
			}
		}
		return s.queryRow("SELECT pg_catalog.pg_is_in_recovery() AND pg_catalog.pg_last_wal_replay_lsn() OPERATOR(pg_catalog.>=) '" + position + "'")
	})
}

func (s *Server) runVisibilityBarrier(primary *Server, batch *barrierBatch) error {
	if err := batch.ownerships.removeEnded(primary); err != nil {
		return err
	}
	row, err := primary.queryRow("SELECT pg_catalog.pg_current_snapshot() WHERE NOT pg_catalog.pg_is_in_recovery() UNION ALL SELECT NULL")
	if err != nil {
		return err
	}
	// A standby's snapshot does not list its running transactions, so the status of each candidate is read.
	row, err = s.queryRow(pg.FormatSQL(`SELECT pg_catalog.array_agg(id)
		FROM pg_catalog.pg_snapshot_xmax(pg_catalog.pg_current_snapshot()) AS standby_end, LATERAL (
			SELECT pg_catalog.pg_snapshot_xip('@snapshot@') UNION ALL
			SELECT pg_catalog.generate_series(pg_catalog.pg_snapshot_xmax('@snapshot@')::pg_catalog.text::bigint,
				standby_end::pg_catalog.text::bigint OPERATOR(pg_catalog.-) 1)::pg_catalog.text::pg_catalog.xid8
		) AS invisible (id)
		WHERE CASE WHEN id OPERATOR(pg_catalog.<) standby_end THEN pg_catalog.pg_xact_status(id) OPERATOR(pg_catalog.=) 'committed' END`, pg.Operands{
		"snapshot": row[0],
	}))
	if err != nil || row[0] == "" {
		return err
	}
	return pollUntilTrue(func() ([]string, error) {
		return primary.queryRow(`SELECT pg_catalog.bool_and(pg_catalog.pg_visible_in_snapshot(id, pg_catalog.pg_current_snapshot()))
			FROM pg_catalog.unnest('` + row[0] + `'::pg_catalog.xid8[]) AS id`)
	})
}

// pollUntilTrue repeats queryRow, at first without a delay, until its first column is true.
func pollUntilTrue(queryRow func() ([]string, error)) error {
	for start := time.Now(); time.Since(start) < barrierTimeout; {
		if row, err := queryRow(); err != nil || row[0] == "t" {
			return err
		}
		if time.Since(start) > 2*flushDelay {
			time.Sleep(time.Millisecond)
		}
	}
	return errBarrierTimeout
}

type barrierCheck func(standby, primary *Server, batch *barrierBatch) error

// barrier runs one check for all the callers that arrived before the check began.
type barrier struct {
	mutex sync.Mutex
	next  *barrierBatch
	// batches is nil while no goroutine serves the barrier.
	batches chan *barrierBatch
}

type barrierBatch struct {
	done chan struct{}
	err  error
	// ownerships has those of the callers. The check can remove some.
	ownerships ownershipSet
	// codeVersion is the result of a replay barrier.
	codeVersion cellcode.VersionSample
}

func (b *barrier) waitForCheck(standby *Server, check barrierCheck, ownerships ...Ownership) (*barrierBatch, error) {
	b.mutex.Lock()
	if b.batches == nil {
		b.batches = make(chan *barrierBatch, 1)
		go b.serveBatches(standby.ctx, standby, check)
	}
	if b.next == nil {
		b.next = &barrierBatch{done: make(chan struct{}), ownerships: ownershipSet{}}
		b.batches <- b.next
	}
	batch := b.next
	for _, ownership := range ownerships {
		batch.ownerships[ownership] = true
	}
	b.mutex.Unlock()
	// The timeout covers a running check and that of this batch. It ends the wait when a server hangs.
	timeout := time.NewTimer(3 * barrierTimeout)
	defer timeout.Stop()
	err := errBarrierTimeout
	select {
	case <-batch.done:
		err = batch.err
	case <-timeout.C:
	}
	if err != nil {
		standby.MarkLagging()
	}
	return batch, err
}

// MarkLagging makes SelectStandby avoid the server for a while.
func (s *Server) MarkLagging() { s.laggingUntil.Store(new(time.Now().Add(laggingDelay))) }

func (b *barrier) serveBatches(ctx context.Context, standby *Server, check barrierCheck) {
	for {
		select {
		case batch := <-b.batches:
			b.mutex.Lock()
			b.next = nil
			b.mutex.Unlock()
			primary, err := standby.group.GetPrimary()
			batch.err = err
			if err == nil {
				batch.err = check(standby, primary, batch)
			}
			close(batch.done)
			continue
		case <-ctx.Done():
		case <-time.After(barrierIdleTimeout):
		}
		if b.stopIfIdle() {
			return
		}
	}
}

func (b *barrier) stopIfIdle() bool {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.next == nil {
		b.batches = nil
	}
	return b.next == nil
}
