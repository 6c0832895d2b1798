package router

import (
	"context"
	"errors"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/jackc/pgerrcode"
	"golang.org/x/sync/semaphore"

	"github.com/cellshift/cellshift/internal/domain"
	"github.com/cellshift/cellshift/internal/router/routes"
	"github.com/cellshift/cellshift/internal/schema/sqlscan"
)

const (
	// statementOverhead is the approximate memory of a scanned or prepared statement without its text.
	statementOverhead = 512
	// maxUnaccountedStatementsSize is the size of a client's prepared statements above which they count towards the router's limit.
	maxUnaccountedStatementsSize = 1 << 20
)

// memoryBudget divides Config.MaxBufferedSize. Its semaphores have a unit for each byte.
type memoryBudget struct {
	total     *semaphore.Weighted
	totalSize int64
	// timeout limits a wait for memory.
	timeout time.Duration
	// shareSize is the most that one tenant reserves, and shares has the semaphore of each tenant that has done so.
	shareSize int64
	quotas    sync.Map
	// statementsSize is the sum of the accounts' statementsSize. It has a limit of its own, because waiting would not free it.
	statementsSize atomic.Int64
}

// memoryAccount is a session's part of the budget.
type memoryAccount struct {
	budget *memoryBudget
	// wait is the session's.
	wait *waitState
	// lifetime ends a wait for memory.
	lifetime context.Context
	// reservedSize has been acquired from both budget.total and share. It is zero between requests.
	reservedSize int64
	quota        *semaphore.Weighted
	// statementsSize is included in that of budget.
	statementsSize int
}

func newMemoryBudget(size int, timeout time.Duration) *memoryBudget {
	return &memoryBudget{total: semaphore.NewWeighted(int64(size)), totalSize: int64(size), shareSize: int64(size) * 3 / 4, timeout: timeout}
}

func (m *memoryAccount) getReservation(size int) int64 {
	rounded := (size + maxUnreservedSize - 1) / maxUnreservedSize * maxUnreservedSize
	return min(copyCount*int64(rounded), m.budget.shareSize)
}

// selectShare keeps the share of an existing reservation. Sessions without a tenant have one together.
func (m *memoryAccount) selectShare(tenant *routes.Tenant) {
	if m.reservedSize > 0 {
		return
	}
	var key domain.TenantKey
	if tenant != nil {
		key = tenant.Key
	}
	quota, _ := m.budget.quotas.LoadOrStore(key, semaphore.NewWeighted(m.budget.shareSize))
	m.quota = quota.(*semaphore.Weighted)
}

// tryReserveMemory extends the session's reservation to cover size bytes of messages, if that needs no wait.
func (m *memoryAccount) tryReserveMemory(tenant *routes.Tenant, size int) bool {
	missing := m.getReservation(size) - m.reservedSize
	if missing <= 0 {
		return true
	}
	m.selectShare(tenant)
	if !m.quota.TryAcquire(missing) {
		return false
	}
	if !m.budget.total.TryAcquire(missing) {
		m.quota.Release(missing)
		return false
	}
	m.reservedSize += missing
	return true
}

// reserveMemory is tryReserveMemory with a wait. It first gives up a smaller reservation, so that two sessions cannot wait for each other.
func (m *memoryAccount) reserveMemory(tenant *routes.Tenant, size int) error {
	if m.tryReserveMemory(tenant, size) {
		return nil
	}
	defer m.wait.recordWait(time.Now())
	return m.acquireMemory(m.lifetime, tenant, size)
}

// reserveRequestMemory is reserveMemory for a message that has not run, which can therefore also fail with errBufferTimeout.
func (m *memoryAccount) reserveRequestMemory(tenant *routes.Tenant, size int) error {
	if m.tryReserveMemory(tenant, size) {
		return nil
	}
	defer m.wait.recordWait(time.Now())
	ctx, stop := m.wait.withCutoverDeadline(m.lifetime, tenant)
	defer stop()
	return m.acquireMemory(ctx, tenant, size)
}

func (m *memoryAccount) acquireMemory(ctx context.Context, tenant *routes.Tenant, size int) error {
	m.releaseMemory()
	m.selectShare(tenant)
	ctx, cancel := context.WithTimeout(ctx, m.budget.timeout)
	defer cancel()
	reservation := m.getReservation(size)
	if m.quota.Acquire(ctx, reservation) == nil {
		if m.budget.total.Acquire(ctx, reservation) == nil {
			m.reservedSize = reservation
			return nil
		}
		m.quota.Release(reservation)
	}
	if errors.Is(context.Cause(ctx), errBufferTimeout) {
		return errBufferTimeout
	}
	return addHint(newFatalError(pgerrcode.OutOfMemory, "the router had no memory for a message of %d bytes", size), "Raise --max-buffered-bytes.")
}

func (m *memoryAccount) releaseMemory() {
	if m.reservedSize > 0 {
		m.budget.total.Release(m.reservedSize)
		m.quota.Release(m.reservedSize)
		m.reservedSize = 0
	}
}

// reserveScanMemory covers the classification of a query string, which is larger than the text of short statements.
func (tr *translator) reserveScanMemory(sql string) error {
	if strings.Count(sql, ";")*statementOverhead <= copyCount*maxUnreservedSize {
		return nil
	}
	count := sqlscan.CountStatements(tr.settings.maskText(sql), tr.settings.parameters.HasBackslashEscapes)
	if limit := int(tr.router.memory.shareSize / statementOverhead); count > limit {
		return tr.failStatement(addHint(newError(pgerrcode.ProgramLimitExceeded, "the query string has %d statements, and the router's limit is %d", count, limit),
			"Split it, or raise --max-buffered-bytes."))
	}
	err := tr.memory.reserveRequestMemory(tr.transaction.tenant, len(tr.request.frames)+count*statementOverhead/copyCount)
	if errors.Is(err, errBufferTimeout) {
		return tr.failWithoutMemory()
	}
	return err
}

func (e *exchange) failWithoutMemory() error {
	return e.failStatement(e.wait.newResourceTimeoutError("memory of the router"))
}

// accountStatements adds the change of the client's prepared statements to the router's sum.
func (m *memoryAccount) accountStatements(namedSize int) {
	if size := max(0, namedSize-maxUnaccountedStatementsSize); size != m.statementsSize {
		m.budget.statementsSize.Add(int64(size - m.statementsSize))
		m.statementsSize = size
	}
}

// checkStatementsSize fails the Parse of a further named statement if the client's exceed their limit.
func (tr *translator) checkStatementsSize() error {
	tr.memory.accountStatements(tr.statements.namedSize)
	if tr.memory.statementsSize == 0 || tr.memory.budget.statementsSize.Load() < tr.memory.budget.totalSize {
		return nil
	}
	return tr.failStatement(addHint(newError(pgerrcode.OutOfMemory, "the router has no memory for more prepared statements; this connection has %d, of %d bytes",
		len(tr.statements.named), tr.statements.namedSize), "Deallocate statements, or raise --max-buffered-bytes."))
}
