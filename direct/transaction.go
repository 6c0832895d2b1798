package direct

import (
	"context"
	"errors"
	"strconv"
	"strings"
	"time"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"github.com/cellshift/cellshift/internal/cell/fence"
	"github.com/cellshift/cellshift/internal/domain"
	"github.com/cellshift/cellshift/internal/pg"
	"github.com/cellshift/cellshift/internal/util/backoff"
)

const (
	minRetryDelay = time.Millisecond
	maxRetryDelay = 100 * time.Millisecond
	// refreshTimeout bounds a lookup for which a cached route exists.
	refreshTimeout = time.Second
	// initialMaxWait bounds a statement's wait in the fence, during which it holds a connection that other tenants may need.
	// It covers an ordinary pause. The rest of a longer one is spent between attempts, without a connection.
	initialMaxWait = 100 * time.Millisecond
)

var (
	errRestarted = errors.New("the cell has restarted since the route was read")
	errRerouted  = errors.New("the tenant has left the cell, which has not begun the transaction")
)

// IsRefused reports whether err is a refusal by a cell's fence, or the termination of the session before its COMMIT,
// with which a cutover cancels a long writer. Nothing of the transaction was applied, and it can be run again.
func IsRefused(err error) bool {
	_, isRefusal := parseRefusal(err)
	return isRefusal || errors.Is(err, errTerminated)
}

func parseRefusal(err error) (fence.Refusal, bool) {
	serverError, _ := errors.AsType[*pgconn.PgError](err)
	return fence.ParseRefusal(serverError)
}

// isWaitTimeout reports whether err ends a statement's wait for a freeze, or for the confirmation of a server.
func isWaitTimeout(err error) bool {
	refusal, _ := parseRefusal(err)
	return refusal.State == fence.StateFrozen || refusal.State == fence.StateUnconfirmed
}

// RunTransaction calls work in a transaction on the tenant's cell, and commits if work returns
// nil. It overrides options.BeginQuery and options.CommitQuery.
//
// If the cell refuses the tenant or cannot be reached, RunTransaction calls work again in a new
// transaction, until Config.RetryTimeout. So work must have no effect outside the transaction,
// and the caller must use what work has read only after RunTransaction returns. A commit whose
// outcome is unknown is never repeated: its error is returned.
func (client *Client) RunTransaction(ctx context.Context, tenant string, options pgx.TxOptions, work func(pgx.Tx) error) error {
	deadline := time.Now().Add(client.config.RetryTimeout)
	current, err := client.getRoute(ctx, tenant)
	if err != nil {
		return err
	}
	maxWait, hasRefreshed := initialMaxWait, false
	for retryIndex := 0; ; retryIndex++ {
		isRetryable, err := client.runAttempt(ctx, current, options, maxWait, work)
		if maxWait > 0 && isWaitTimeout(err) {
			// The retries replace the fence's own wait, so they last as long, whatever Config.RetryTimeout is.
			deadline, maxWait = time.Now().Add(max(time.Until(deadline), domain.MaxWriteWait-maxWait)), 0
		}
		isOverdue := time.Now().After(deadline) && !errors.Is(err, errRestarted) && !errors.Is(err, errRerouted)
		// Each call refreshes the route at least once, or a short Config.RetryTimeout would keep an old one for ever.
		if !isRetryable || ctx.Err() != nil || isOverdue && hasRefreshed {
			return err
		}
		hasRefreshed = true
		// Without the controllers the cached route remains, since an aborted cutover makes it valid again.
		fetched, fetchError := client.refreshRoute(ctx, tenant)
		switch {
		case fetchError == nil && fetched != current:
			current, retryIndex = fetched, 0
		case isOverdue:
			return err
		case errors.Is(err, errRestarted):
			current = client.keepRoute(tenant, current)
		case errors.Is(fetchError, errClosed) || pg.Sleep(ctx, backoff.GetDelay(minRetryDelay, maxRetryDelay, retryIndex)) != nil:
			return errors.Join(err, fetchError, ctx.Err())
		}
	}
}

func (client *Client) refreshRoute(ctx context.Context, tenant string) (route, error) {
	ctx, cancel := context.WithTimeout(ctx, refreshTimeout)
	defer cancel()
	return client.fetchRoute(ctx, tenant)
}

// hasLeftCell reports that the controllers route the tenant of cached to another cell.
func (client *Client) hasLeftCell(ctx context.Context, cached route) bool {
	fetched, err := client.refreshRoute(ctx, cached.tenant)
	return err == nil && fetched.pool != cached.pool
}

// beginTransaction returns errRerouted if a cell that the tenant has left hangs or fails the login. Only its fence would say so otherwise.
// It returns errRestarted if a primary hangs and has been replaced.
func (client *Client) beginTransaction(ctx context.Context, current route, options pgx.TxOptions) (pgx.Tx, error) {
	beginContext, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	cancelWhen := func(cause error, isDue func() bool) *time.Timer {
		return time.AfterFunc(refreshTimeout, func() {
			for !isDue() {
				if pg.Sleep(beginContext, refreshTimeout) != nil {
					return
				}
			}
			cancel(cause)
		})
	}
	defer cancelWhen(errRerouted, func() bool { return client.hasLeftCell(beginContext, current) }).Stop()
	defer cancelWhen(errRestarted, func() bool {
		current.pool.probePrimary(beginContext)
		return current.restartCount != current.pool.restartCount.Load()
	}).Stop()
	tx, err := current.pool.BeginTx(beginContext, options)
	if err != nil && errors.Is(context.Cause(beginContext), errRestarted) {
		return nil, errRestarted
	}
	if err != nil && (errors.Is(context.Cause(beginContext), errRerouted) || !IsRefused(err) && !isUnavailable(err) && client.hasLeftCell(ctx, current)) {
		return nil, errRerouted
	}
	return tx, err
}

// runAttempt checks ownership with BEGIN and again with COMMIT, which costs no round trip. The
// second check covers a transaction that has only read while the tenant moved.
func (client *Client) runAttempt(ctx context.Context, current route, options pgx.TxOptions, maxWait time.Duration, work func(pgx.Tx) error) (isRetryable bool, err error) {
	maxWaitSQL := "; SET LOCAL cellshift.max_wait_ms = " + strconv.FormatInt(maxWait.Milliseconds(), 10)
	check := "SELECT cellshift.check_owner(" + pg.QuoteLiteral(current.tenant) + ")"
	options.BeginQuery, options.CommitQuery = formatBegin(options)+maxWaitSQL+"; "+check, check+"; COMMIT"
	isCheckSeparate, resetsRole := current.pool.usesTransactionSnapshot(options.IsoLevel), current.pool.hasRestrictedRole.Load()
	if isCheckSeparate {
		// The check would take the transaction's snapshot, which must follow a LOCK of work. Both transactions have the same start time.
		options.BeginQuery = "BEGIN ISOLATION LEVEL READ COMMITTED" + maxWaitSQL + "; " + check + "; COMMIT; " + formatBegin(options) +
			"; SET LOCAL cellshift.checked_tenant = " + pg.QuoteLiteral(current.tenant) + maxWaitSQL
		if resetsRole {
			options.BeginQuery += "; SET LOCAL ROLE NONE"
		}
	}
	tx, err := client.beginTransaction(ctx, current, options)
	if err != nil {
		return IsRefused(err) || isUnavailable(err), err
	}
	defer func() { _ = tx.Rollback(ctx) }() // Also if work panics. A failed rollback closes the connection.
	if isCheckSeparate && !resetsRole && current.pool.hasRestrictedRole.Load() {
		// This can be the connection that has found the role guarded.
		if _, err := tx.Exec(ctx, "SET LOCAL ROLE NONE"); err != nil {
			return isUnavailable(err), err
		}
	}
	if current.restartCount != current.pool.restartCount.Load() {
		return true, errRestarted
	}
	err = work(tx)
	if err == nil {
		err = commitTransaction(ctx, tx)
		return IsRefused(err), err
	}
	if IsRefused(err) {
		return true, err
	}
	// An error such as "no rows" or a unique violation can be the result of the old cell's rows.
	if isCheckSeparate && !errors.As(err, new(*pgconn.PgError)) {
		// This transaction has delayed no revert, after which a check in a later one would pass.
		if _, checkError := tx.Exec(ctx, check); IsRefused(checkError) {
			return true, checkError
		}
	}
	if errors.Is(tx.Rollback(ctx), pgx.ErrTxClosed) {
		return false, err // work has ended the transaction itself, and may have committed.
	}
	if err := markTermination(err); IsRefused(err) {
		return true, err
	}
	if _, checkError := current.pool.Exec(ctx, check); checkError != nil {
		return IsRefused(checkError) || isUnavailable(checkError), checkError
	}
	return false, err
}

func formatBegin(options pgx.TxOptions) string {
	isolation := ""
	if options.IsoLevel != "" {
		isolation = "ISOLATION LEVEL " + string(options.IsoLevel)
	}
	return strings.Join([]string{"BEGIN", isolation, string(options.AccessMode), string(options.DeferrableMode)}, " ")
}

// isUnavailable reports whether err is a network error, or says that the server is stopping or
// starting (class 57P) or that the database or the fence was removed. The route may have changed.
func isUnavailable(err error) bool {
	serverError, ok := errors.AsType[*pgconn.PgError](err)
	return !ok || strings.HasPrefix(serverError.Code, "57P") || pg.HasCode(err, pgerrcode.InvalidCatalogName, pgerrcode.InvalidSchemaName)
}
