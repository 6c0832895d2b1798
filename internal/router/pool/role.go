package pool

import (
	"log/slog"
	"strconv"
	"sync/atomic"
	"time"

	"github.com/cellshift/cellshift/internal/pg"
)

const (
	// primaryTimelineSQL is the primary's timeline, in hexadecimal.
	primaryTimelineSQL = "pg_catalog.left(pg_catalog.pg_walfile_name(pg_catalog.pg_current_wal_lsn()), 8)"
	// roleSQL reports a standby's timeline late, never early: the control file follows replay.
	roleSQL = `SELECT pg_catalog.pg_is_in_recovery(), CASE WHEN pg_catalog.pg_is_in_recovery()
		THEN pg_catalog.to_hex(GREATEST((pg_catalog.pg_control_checkpoint()).timeline_id, (pg_catalog.pg_control_recovery()).min_recovery_end_timeline))
		ELSE ` + primaryTimelineSQL + ` END, pg_catalog.date_part('epoch', pg_catalog.pg_postmaster_start_time())`
)

// sharedRole is the last result of roleSQL on a host, so that the groups of all users need one connection to it.
type sharedRole = atomic.Pointer[roleResult]

type roleResult struct {
	reader   *Server
	readTime time.Time
	row      []string
}

func (s *Server) getMonitorInterval() time.Duration {
	return roleProbeRate.getInterval(s.host.getRouterCount())
}

func (s *Server) readRole() ([]string, error) {
	if last := s.host.role.Load(); last != nil && last.reader != s && time.Since(last.readTime) < 2*s.getMonitorInterval() {
		return last.row, nil
	}
	row, err := s.queryRow(roleSQL)
	if err == nil {
		s.host.role.Store(&roleResult{reader: s, readTime: time.Now(), row: row})
	}
	return row, err
}

// monitorRole asks the primary only after a new connection, because its role and timeline change only with a restart.
func (s *Server) monitorRole() {
	for isConfirmed := false; ; {
		if hasDialed := s.hasDialed.Swap(false); hasDialed || !isConfirmed || !s.isPrimary() {
			isConfirmed = s.updateRole()
		}
		if pg.Sleep(s.ctx, s.getMonitorInterval()) != nil {
			return
		}
	}
}

// updateRole returns true if the server is not in recovery.
func (s *Server) updateRole() bool {
	defer s.isProbed.Store(true)
	row, err := s.readRole()
	switch {
	case err != nil:
		s.standbyTimeline.Store(0)
		s.monitorError.Store(&err)
		return false
	case row[0] == "t":
		s.monitorError.Store(nil)
		s.standbyTimeline.Store(parseTimeline(row[1]))
		return false
	default:
		s.monitorError.Store(nil)
		s.standbyTimeline.Store(0)
		s.recordPrimary(parseTimeline(row[1]), row[2])
		return true
	}
}

func (p *Pool) isPrimary() bool {
	primary := p.catalog.group.primary.Load()
	return primary != nil && primary.Pool == p
}

func parseTimeline(hexadecimal string) uint64 {
	timeline, _ := strconv.ParseUint(hexadecimal, 16, 32) // Zero, the result of a failure, is below every timeline.
	return timeline
}

// recordPrimary follows a server that is not in recovery. A later timeline shows a promotion. Any other server is a deposed primary, unless it has replaced the group's.
func (s *Server) recordPrimary(timeline uint64, startTime string) {
	g := s.group
	g.mutex.Lock()
	defer g.mutex.Unlock()
	s.primaryStartTime = startTime
	if timeline <= g.primaryTimeline {
		current := g.primary.Load()
		if current == nil || current == s || s.deposedStartTime == startTime {
			return
		}
		g.mutex.Unlock()
		isDeposed := current.isRunningAsPrimary()
		isReplacement := !isDeposed && s.isConfirmed()
		g.mutex.Lock()
		if isDeposed {
			s.deposedStartTime = startTime
		}
		if !isReplacement || g.primary.Load() != current {
			return
		}
	} else if current := g.primary.Load(); current != nil && current != s {
		current.deposedStartTime = current.primaryStartTime
	}
	g.primaryTimeline = timeline
	if previous := g.primary.Swap(s); previous != nil && previous != s {
		slog.Info("following promotion", "cell", g.Address.Name, "primary", s.target.host, "timeline", timeline)
		previous.closeBackends()
	}
}

// isRunningAsPrimary asks the server, and is false if that fails.
func (s *Server) isRunningAsPrimary() bool {
	row, err := s.queryRow(roleSQL)
	return err == nil && row[0] == "f"
}

// isConfirmed reports whether a controller has confirmed the server since its start or promotion.
func (s *Server) isConfirmed() bool {
	row, err := s.queryRow("SELECT cellshift.is_server_confirmed()")
	return err == nil && row[0] == "t"
}
