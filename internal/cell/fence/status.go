package fence

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/jackc/pgx/v5"

	"github.com/cellshift/cellshift/internal/domain"
	"github.com/cellshift/cellshift/internal/pg"
)

// State is the relation of one cell to one tenant.
type State string

// The stored states.
const (
	// StateActive accepts reads and writes.
	StateActive State = "active"
	// StateExporting accepts reads and writes, and logs the changed keys.
	StateExporting State = "exporting"
	// StateSealed holds the rows of a tenant that has moved, or whose cutover is undecided.
	StateSealed State = "sealed"
	// StateImporting accepts only the mover's writes.
	StateImporting State = "importing"
	// StateForeign has no rows of the tenant.
	StateForeign State = "foreign"
)

// The states that only a Refusal has.
const (
	// StateFrozen means that a write's wait for a freeze has expired.
	StateFrozen State = "frozen"
	// StateUnconfirmed means that the tenant was exporting on another timeline, or that the server is restored and no controller has confirmed it.
	StateUnconfirmed State = "unconfirmed"
	// StateStale means that the transaction's snapshot precedes a change of owner.
	StateStale State = "stale"
	// StateOutdated means that the cell has the tenant at a lower epoch than the router's route.
	StateOutdated State = "outdated"
)

// Status is a cell's record of a tenant.
type Status struct {
	Tenant domain.TenantKey
	State  State
	// Epoch is that of the route when the state was entered. Seal does not increment it.
	Epoch domain.Epoch
	// Attempt has sealed the tenant or, in other states, is the highest that the cell has recorded.
	Attempt    domain.Attempt
	Generation domain.Generation
	// Owner is the last owner that the cell was told of.
	Owner           domain.CellName
	HasRetainedRows bool
	// TimelineConfirmed is false only in StateExporting, after a failover.
	TimelineConfirmed bool
}

const (
	selectStatusSQL = `SELECT tenant, state, epoch,
	coalesce(sealed_attempt, greatest(aborted_attempt, drained_attempt, activated_attempt), 0),
	generation, owner, has_retained_rows, is_confirmed FROM cellshift.status `

	registrationBatchSize = 5000
)

// GetStatus returns the cell's record of tenant. Without one, the state is StateForeign and the epoch is 0.
func GetStatus(ctx context.Context, querier pg.Querier, tenant domain.TenantKey) (Status, error) {
	rows, _ := querier.Query(ctx, selectStatusSQL+"WHERE tenant = $1", tenant) // CollectOneRow reports the error.
	status, err := pgx.CollectOneRow(rows, pgx.RowToStructByPos[Status])
	if errors.Is(err, pgx.ErrNoRows) {
		return Status{Tenant: tenant, State: StateForeign, TimelineConfirmed: true}, nil
	}
	return status, wrapError("get fence status", tenant, err)
}

// ListStatuses returns the records that have one of states, or all records, ordered by tenant.
func ListStatuses(ctx context.Context, querier pg.Querier, states ...State) ([]Status, error) {
	condition := ""
	if len(states) > 0 {
		// Constants let the planner use the partial index on state.
		condition = "WHERE state IN (" + formatList(states, pg.QuoteLiteral) + ")"
	}
	rows, _ := querier.Query(ctx, selectStatusSQL+condition+" ORDER BY tenant")
	statuses, err := pgx.CollectRows(rows, pgx.RowToStructByPos[Status])
	if err != nil {
		return nil, fmt.Errorf("list fence statuses: %w", err)
	}
	return statuses, nil
}

// Register inserts Tenant, State, Epoch and Owner of the statuses that the cell lacks. It never
// changes an existing row. Each State must be StateActive or StateForeign.
func Register(ctx context.Context, conn *pgx.Conn, statuses []Status) error {
	for _, status := range statuses {
		if status.State != StateActive && status.State != StateForeign {
			return fmt.Errorf("register tenant %s: state is %q, expected active or foreign", status.Tenant, status.State)
		}
	}
	for batch := range slices.Chunk(statuses, registrationBatchSize) {
		var tenants, states, owners []string
		var epochs []int64
		for _, status := range batch {
			tenants, states = append(tenants, string(status.Tenant)), append(states, string(status.State))
			epochs, owners = append(epochs, int64(status.Epoch)), append(owners, string(status.Owner))
		}
		if _, err := conn.Exec(ctx, "SELECT cellshift.register_tenants($1, $2, $3, $4)", tenants, states, epochs, owners); err != nil {
			return fmt.Errorf("register %d tenants: %w", len(batch), err)
		}
	}
	return nil
}
