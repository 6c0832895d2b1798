package router

import (
	"context"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/jackc/pgerrcode"
	"golang.org/x/sync/semaphore"

	"github.com/cellshift/cellshift/internal/domain"
	"github.com/cellshift/cellshift/internal/router/sqlscan"
)

const (
	// statementOverhead is the approximate memory of a scanned or prepared statement without its text.
	statementOverhead = 512
	// maxUnaccountedStatementsSize is the size of a client's prepared statements above which they count towards the router's limit.
	maxUnaccountedStatementsSize = 1 << 20
)

// memoryBudget divides Config.MaxBufferedSize. Its semaphores have a unit for each byte.
type memoryBudget struct {
	total *semaphore.Weighted
	// shareSize is the most that one tenant reserves, and shares has the semaphore of each tenant that has done so.
	shareSize int64
	shares    sync.Map
	// statementsSize is the sum of the sessions' accountedStatementsSize. It has a limit of its own, because waiting would not free it.
	statementsSize atomic.Int64
}

// memoryUse is a session's part of the budget.
type memoryUse struct {
	// reservedSize has been acquired from both the total and share.
	reservedSize            int64
	share                   *semaphore.Weighted
	accountedStatementsSize int
}

func newMemoryBudget(size int) *memoryBudget {
	return &memoryBudget{total: semaphore.NewWeighted(int64(size)), shareSize: int64(size) * 3 / 4}
}

func (s *session) getReservation(size int) int64 {
	rounded := (size + maxUnreservedSize - 1) / maxUnreservedSize * maxUnreservedSize
	return min(copyCount*int64(rounded), s.router.memory.shareSize)
}

// selectShare keeps the share of an existing reservation. Sessions without a tenant have one together.
func (s *session) selectShare() {
	if s.reservedSize > 0 {
		return
	}
	var key domain.TenantKey
	if s.transaction.tenant != nil {
		key = s.transaction.tenant.Key
	}
	share, _ := s.router.memory.shares.LoadOrStore(key, semaphore.NewWeighted(s.router.memory.shareSize))
	s.share = share.(*semaphore.Weighted)
}

// tryReserveMemory extends the session's reservation to cover size bytes of messages, if that needs no wait.
func (s *session) tryReserveMemory(size int) bool {
	missing := s.getReservation(size) - s.reservedSize
	if missing <= 0 {
		return true
	}
	s.selectShare()
	if !s.share.TryAcquire(missing) {
		return false
	}
	if !s.router.memory.total.TryAcquire(missing) {
		s.share.Release(missing)
		return false
	}
	s.reservedSize += missing
	return true
}

// reserveMemory is tryReserveMemory with a wait. It first gives up a smaller reservation, so that two sessions cannot wait for each other.
func (s *session) reserveMemory(size int) error {
	if s.tryReserveMemory(size) {
		return nil
	}
	s.releaseMemory()
	s.selectShare()
	ctx, cancel := context.WithTimeout(s.shutdown, s.router.config.QueueTimeout)
	defer cancel()
	reservation := s.getReservation(size)
	if s.share.Acquire(ctx, reservation) == nil {
		if s.router.memory.total.Acquire(ctx, reservation) == nil {
			s.reservedSize = reservation
			return nil
		}
		s.share.Release(reservation)
	}
	return addHint(newFatalError(pgerrcode.OutOfMemory, "the router had no memory for a message of %d bytes", size), "Raise --max-buffered-bytes.")
}

func (s *session) releaseMemory() {
	if s.reservedSize > 0 {
		s.router.memory.total.Release(s.reservedSize)
		s.share.Release(s.reservedSize)
		s.reservedSize = 0
	}
}

// reserveScanMemory covers the classification of a query string, which is larger than the text of short statements.
func (s *session) reserveScanMemory(sql string) error {
	if strings.Count(sql, ";")*statementOverhead <= copyCount*maxUnreservedSize {
		return nil
	}
	count := sqlscan.CountStatements(sql, s.parameters.HasBackslashEscapes)
	if limit := int(s.router.memory.shareSize / statementOverhead); count > limit {
		return s.failStatement(addHint(newError(pgerrcode.ProgramLimitExceeded, "the query string has %d statements, and the router's limit is %d", count, limit),
			"Split it, or raise --max-buffered-bytes."))
	}
	return s.reserveMemory(len(s.request.frames) + count*statementOverhead/copyCount)
}

// accountStatements adds the change of the client's prepared statements to the router's sum.
func (s *session) accountStatements() {
	if size := max(0, s.statements.namedSize-maxUnaccountedStatementsSize); size != s.accountedStatementsSize {
		s.router.memory.statementsSize.Add(int64(size - s.accountedStatementsSize))
		s.accountedStatementsSize = size
	}
}

// checkStatementsSize fails the Parse of a further named statement if the client's exceed their limit.
func (s *session) checkStatementsSize() error {
	s.accountStatements()
	if s.accountedStatementsSize == 0 || s.router.memory.statementsSize.Load() < int64(s.router.config.MaxBufferedSize) {
		return nil
	}
	return s.failStatement(addHint(newError(pgerrcode.OutOfMemory, "the router has no memory for more prepared statements; this connection has %d, of %d bytes",
		len(s.statements.named), s.statements.namedSize), "Deallocate statements, or raise --max-buffered-bytes."))
}
