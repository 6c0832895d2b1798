package pool

import (
	"fmt"
	"math"
	"strconv"
	"strings"
	"sync"

	"github.com/jackc/pgerrcode"

	"github.com/cellshift/cellshift/internal/domain"
	"github.com/cellshift/cellshift/internal/pg"
	"github.com/cellshift/cellshift/internal/router/routes"
)

// openAttempts collects the cutover attempts whose seal a restore can have removed from an unconfirmed server.
// No epoch shows that until the target is activated.
type openAttempts struct {
	tenants []*routes.Tenant
	keysSQL string
	// isAnnounced is true if the controllers have named the attempts, and so will end them.
	isAnnounced bool

	mutex  sync.Mutex
	latest map[domain.TenantKey]domain.Attempt
}

// newOpenAttempts returns an empty collection, to which readTarget adds the attempts of candidates.
func newOpenAttempts(candidates []*routes.Tenant) *openAttempts {
	attempts := &openAttempts{latest: map[domain.TenantKey]domain.Attempt{}}
	attempts.tenants, attempts.keysSQL = formatTenantKeys(candidates)
	return attempts
}

// newAnnouncedAttempts has an attempt for each of tenants. A route lacks its number, so it counts as later than every record of a cell.
func newAnnouncedAttempts(tenants []*routes.Tenant) *openAttempts {
	attempts := newOpenAttempts(tenants)
	attempts.isAnnounced = true
	for _, tenant := range attempts.tenants {
		attempts.latest[tenant.Key] = math.MaxInt64
	}
	return attempts
}

// readTarget adds the attempts that have begun on the cell of backend, which precedes their seals. Concurrent calls are safe.
func (a *openAttempts) readTarget(backend *Backend) error {
	rows, err := queryOptionalFunction(backend, "SELECT * FROM cellshift.find_begun_attempts("+a.keysSQL+")")
	a.mutex.Lock()
	defer a.mutex.Unlock()
	for _, row := range rows {
		index, attempt, err := parseTenantRow(row, len(a.tenants))
		if err != nil {
			return fmt.Errorf("cellshift.find_begun_attempts: %w", err)
		}
		key := a.tenants[index].Key
		a.latest[key] = max(a.latest[key], domain.Attempt(attempt))
	}
	return err
}

// checkSeals fails if the server of backend accepts the writes of a tenant whose attempt it has neither sealed nor ended.
// Without the controllers, it first makes the server refuse those of them that are exporting.
func (a *openAttempts) checkSeals(backend *Backend) error {
	if len(a.latest) == 0 {
		return nil
	}
	var keys, numbers []string
	for key, attempt := range a.latest {
		keys, numbers = append(keys, string(key)), append(numbers, strconv.FormatInt(int64(attempt), 10))
	}
	argumentsSQL := fmt.Sprintf("(%s, '{%s}')", EncodeTextArray(keys), strings.Join(numbers, ","))
	if !a.isAnnounced {
		if _, err := queryOptionalFunction(backend, writeTransactionSQL+"SELECT cellshift.suspend_exports"+argumentsSQL); err != nil {
			return fmt.Errorf("%w, and cellshift.suspend_exports has failed: %w", errUnconfirmedServer, err)
		}
	}
	rows, err := queryOptionalFunction(backend, "SELECT 1 WHERE cellshift.can_lack_seal"+argumentsSQL)
	if len(rows) > 0 {
		return fmt.Errorf("%w, and it may have lost the seal of an unfinished cutover", errUnconfirmedServer)
	}
	return err
}

// queryOptionalFunction returns no rows if the cell has an earlier format version, which lacks the function that sql calls.
func queryOptionalFunction(backend *Backend, sql string) ([][]string, error) {
	rows, err := backend.Query(sql)
	if pg.HasCode(err, pgerrcode.UndefinedFunction) {
		return nil, nil
	}
	return rows, err
}
