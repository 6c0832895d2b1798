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
		ELSE ` + primaryTimelineSQL + ` END`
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
		s.group.recordPrimary(s, parseTimeline(row[1]))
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

// recordPrimary ignores a deposed primary that is still running.
func (g *Group) recordPrimary(server *Server, timeline uint64) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if timeline <= g.primaryTimeline {
		return
	}
	g.primaryTimeline = timeline
	if previous := g.primary.Swap(server); previous != nil && previous != server {
		slog.Info("following promotion", "cell", g.Address.Name, "primary", server.target.host, "timeline", timeline)
		previous.closeBackends()
	}
}
