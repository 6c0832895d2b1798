package pool

import (
	"fmt"
	"log/slog"
	"strings"
	"sync/atomic"
	"time"

	"github.com/cellshift/cellshift/internal/pg"
	"github.com/cellshift/cellshift/internal/router/routes"
)

const (
	// AdmissionLockClassSQL is the first key of the advisory lock that the domain cellshift.locked_tenant takes.
	AdmissionLockClassSQL = "'1129533525'::pg_catalog.oid"
	// admissionLockInterval separates the searches for transactions whose admission lock would delay a seal. The cell waits 10 s for their record.
	admissionLockInterval = 200 * time.Millisecond
	// recordRetryDelay follows a failure to record them.
	recordRetryDelay = time.Second
)

// admissionLock is a backend's use of the lock that replaces a transaction's later guards. spec/admission_lock.pml is the model.
type admissionLock struct {
	// backendIdentity is the result of cellshift.identify_backend. It is empty if the cell does not support the lock for this backend.
	backendIdentity string
	// tenant is nil unless the open transaction can hold this tenant's lock.
	tenant atomic.Pointer[routes.Tenant]
	// isOverdue means that the last search has found that lock. A short transaction ends before the next, and needs no record.
	isOverdue atomic.Bool
	// isGuarded means that no guard may be omitted any more. It precedes the cell's record, and is never cleared, since that can arrive at any later time.
	isGuarded atomic.Bool
	// isRecorded belongs to the goroutine that has set the pool's isRecordingBackends.
	isRecorded bool
}

// CanOmitGuards reports whether a transaction of tenant may take the admission lock, or rely on it. The caller asks again for each request.
func (b *Backend) CanOmitGuards(tenant *routes.Tenant) bool {
	return b.admissionLock.backendIdentity != "" && !b.admissionLock.isGuarded.Load() && !b.GetGroup().MayExpectSeal(tenant)
}

// MayExpectSeal is false if current routes show that tenant stays on the group's cell. Safety does not depend on it.
func (g *Group) MayExpectSeal(tenant *routes.Tenant) bool {
	route := tenant.GetRoute()
	return route.NextCell != "" || route.Cell != g.Address.Name || !g.routes.IsCurrent()
}

// RecordAdmissionLock precedes a guard that takes the lock of tenant.
func (b *Backend) RecordAdmissionLock(tenant *routes.Tenant) { b.admissionLock.tenant.Store(tenant) }

// ForgetAdmissionLock follows the end of a transaction. The next hand-over replaces a backend that can no longer omit guards.
func (b *Backend) ForgetAdmissionLock() {
	if lock := &b.admissionLock; lock.tenant.Load() != nil {
		lock.tenant.Store(nil)
		lock.isOverdue.Store(false)
		b.IsProcessChanged = b.IsProcessChanged || lock.isGuarded.Load()
	}
}

// restoreGuards keeps the long transactions of tenants that begin to move from being terminated by their seals, until the manager's context ends.
func (m *Manager) restoreGuards() {
	for pg.Sleep(m.ctx, admissionLockInterval) == nil {
		m.mutex.RLock()
		for _, group := range m.groups {
			for _, server := range group.servers {
				server.restoreGuards()
			}
		}
		m.mutex.RUnlock()
	}
}

func (s *Server) restoreGuards() {
	if !s.isRecordingBackends.CompareAndSwap(false, true) {
		return
	}
	var unrecorded []*Backend
	s.mutex.Lock()
	for backend := range s.backends {
		lock := &backend.admissionLock
		if tenant := lock.tenant.Load(); tenant != nil && !lock.isRecorded && s.group.MayExpectSeal(tenant) && lock.isOverdue.Swap(true) {
			lock.isGuarded.Store(true)
			unrecorded = append(unrecorded, backend)
		}
	}
	s.mutex.Unlock()
	if len(unrecorded) == 0 {
		s.isRecordingBackends.Store(false)
		return
	}
	go func() {
		defer s.isRecordingBackends.Store(false)
		if err := s.recordGuardedBackends(unrecorded); err != nil {
			slog.Warn("cannot record the guarded connections, so a cutover may end their open transactions", "cell", s.group.Address.Name, "error", err)
			_ = pg.Sleep(s.ctx, recordRetryDelay) // The next search tries again.
		}
	}()
}

func (s *Server) recordGuardedBackends(backends []*Backend) error {
	var sql strings.Builder
	// A record that a crash loses describes a backend that has ended.
	sql.WriteString("SET TRANSACTION ISOLATION LEVEL READ COMMITTED, READ WRITE; SET LOCAL synchronous_commit = off")
	for _, backend := range backends {
		fmt.Fprintf(&sql, "; SELECT cellshift.record_guarded_backend(%d, %s)", backend.GetProcessID(), pg.QuoteLiteral(backend.admissionLock.backendIdentity))
	}
	_, err := s.runQuery(sql.String())
	for _, backend := range backends {
		backend.admissionLock.isRecorded = err == nil
	}
	return err
}
