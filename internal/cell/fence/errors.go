package fence

import (
	"encoding/json"
	"errors"
	"fmt"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5/pgconn"

	"github.com/cellshift/cellshift/internal/domain"
	"github.com/cellshift/cellshift/internal/pg"
)

var (
	// ErrSuperseded means that a compare-and-swap failed: the caller is stale.
	ErrSuperseded = errors.New("superseded")
	// ErrNotRegistered means that the cell has no fence row for the tenant.
	ErrNotRegistered = errors.New("tenant is not registered on the cell")
	// ErrNotDrained means that the cell has no record of the attempt's final round.
	ErrNotDrained = errors.New("attempt is not drained")
	// ErrAttemptAborted means that a drained attempt can never be activated: it was voided, or the cell has restarted or failed over since it began.
	ErrAttemptAborted = errors.New("attempt is void")
	// ErrTransferAborted means that a transaction of the final round was rolled back.
	ErrTransferAborted = errors.New("a transfer has not committed")
	// ErrImportChanged means that imported rows need verification again; see ClearCascadedChanges.
	ErrImportChanged = errors.New("imported rows have changed")
	// ErrUnconfirmed means that the cell has failed over, and ConfirmTimeline has not run since.
	ErrUnconfirmed = errors.New("timeline is not confirmed")
	// ErrFreezeTimeout means that a writer held the tenant's lock for longer than FreezeOptions.LockTimeout.
	ErrFreezeTimeout = errors.New("timeout while waiting for the tenant's writers")
	// ErrUncheckedAssignment means that a seal has found a request in cellshift.assignment_request.
	ErrUncheckedAssignment = errors.New("a shared row is not checked")
	// ErrNotInstalled means that the fence is absent, incomplete or outdated. Install repairs it.
	ErrNotInstalled = errors.New("fence is not installed")
)

const (
	codeSuperseded = "CS001"

	// RefusalConstraint is the CONSTRAINT field of every refusal.
	RefusalConstraint = "cellshift_fence"
	// OwnershipCacheConstraint is the CONSTRAINT field of the error of cellshift.require_admission.
	OwnershipCacheConstraint = "cellshift_admission"
)

// errorsByCode has the SQLSTATEs that sql/transitions.sql raises.
var errorsByCode = map[string]error{
	codeSuperseded: ErrSuperseded,
	"CS002":        ErrNotRegistered,
	"CS003":        ErrNotDrained,
	"CS004":        ErrImportChanged,
	"CS005":        ErrUnconfirmed,
	"CS007":        ErrAttemptAborted,
	"CS009":        ErrTransferAborted,
	"CS040":        ErrUncheckedAssignment,
}

// IsSuperseded reports whether err is ErrSuperseded or the failure of GetLeaseCheckSQL.
func IsSuperseded(err error) bool {
	return errors.Is(err, ErrSuperseded) || pg.HasCode(err, codeSuperseded)
}

// wrapError names the operation, and adds the sentinel error of err's SQLSTATE. It returns nil for nil.
func wrapError(operation string, tenant domain.TenantKey, err error) error {
	if err == nil {
		return nil
	}
	for code, sentinel := range errorsByCode {
		if pg.HasCode(err, code) {
			err = fmt.Errorf("%w: %w", sentinel, err)
		}
	}
	return fmt.Errorf("%s of tenant %s: %w", operation, tenant, err)
}

// Refusal is the detail of a read or write that the fence has refused.
type Refusal struct {
	// Tenant is empty for a row whose parent is absent. For a row with no known tenant,
	// it can be another tenant than the session's.
	Tenant domain.TenantKey `json:"tenant"`
	State  State            `json:"state"`
	// Owner is a hint, and can be empty.
	Owner domain.CellName `json:"owner"`
	// Epoch is Status.Epoch, as far as the refused transaction could see it.
	Epoch domain.Epoch `json:"epoch"`
	// IsTimeout means that no controller has confirmed the server within the request's max_wait_ms.
	IsTimeout bool `json:"is_timeout"`
}

// IsEscalated reports whether serverError is a serialization failure that the fence has raised with another
// SQLSTATE, so that it passes the application's exception handlers. See sql/refusal_code.sql.
func IsEscalated(serverError *pgconn.PgError) bool {
	return serverError.Code == pgerrcode.AssertFailure && serverError.SchemaName == "cellshift"
}

// ParseRefusal returns the refusal that serverError reports, if it is one.
func ParseRefusal(serverError *pgconn.PgError) (Refusal, bool) {
	if serverError == nil || serverError.Code != pgerrcode.SerializationFailure && !IsEscalated(serverError) || serverError.ConstraintName != RefusalConstraint {
		return Refusal{}, false
	}
	var refusal Refusal
	if json.Unmarshal([]byte(serverError.Detail), &refusal) != nil {
		return Refusal{}, false
	}
	return refusal, true
}
