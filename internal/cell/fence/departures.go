package fence

import (
	"context"
	"fmt"

	"github.com/jackc/pgx/v5"

	"github.com/cellshift/cellshift/internal/domain"
	"github.com/cellshift/cellshift/internal/pg"
)

// Departure is what the authority knows about a tenant that has left the cell.
type Departure struct {
	Tenant domain.TenantKey `json:"tenant"`
	// MaxEpoch is the last epoch at which the cell can have owned the tenant.
	MaxEpoch domain.Epoch `json:"max_epoch"`
	// CommittedAttempt has established the tenant's current epoch, or is 0.
	CommittedAttempt domain.Attempt `json:"committed_attempt"`
}

// unrecordedDeparturesSQL adds 2, because another cell owns the epoch that follows a departure.
// The seal of another attempt than the committed one records no departure: a restore can have removed its unseal, and the ownership that followed.
// It reads the lease as JSON, because a confirmation can precede the upgrade that adds those columns.
const unrecordedDeparturesSQL = `
	SELECT departure.* FROM json_to_recordset($1) AS departure(tenant text, max_epoch bigint, committed_attempt bigint)
	LEFT JOIN cellshift.ownership ON ownership.tenant = departure.tenant COLLATE "C"
	LEFT JOIN cellshift.lease ON lease.tenant = ownership.tenant, to_jsonb(lease) AS stored
	WHERE (state IN ('active', 'exporting') OR max_epoch < 2 + greatest((stored ->> 'searched_epoch')::bigint,
		CASE WHEN coalesce(sealed_attempt, (stored ->> 'unconfirmed_attempt')::bigint, committed_attempt) = committed_attempt
			THEN coalesce((stored ->> 'departed_epoch')::bigint, CASE WHEN has_departed THEN epoch END) END)) IS NOT TRUE`

// ListUnrecordedDepartures returns those of departures that can have ended a period of ownership of which the cell has no record.
func ListUnrecordedDepartures(ctx context.Context, querier pg.Querier, departures []Departure) ([]Departure, error) {
	if len(departures) == 0 {
		return nil, nil
	}
	rows, _ := querier.Query(ctx, unrecordedDeparturesSQL, departures) // CollectRows reports the error.
	unrecorded, err := pgx.CollectRows(rows, pgx.RowToStructByPos[Departure])
	if err != nil {
		return nil, fmt.Errorf("list the unrecorded departures: %w", err)
	}
	return unrecorded, nil
}

// RecordDepartures makes ListUnrecordedDepartures omit departures, and gives their foreign rows the flag that a restore has removed.
func RecordDepartures(ctx context.Context, conn *pgx.Conn, departures []Departure) error {
	_, err := conn.Exec(ctx, `WITH searched AS (
			UPDATE cellshift.lease SET searched_epoch = max_epoch FROM json_to_recordset($1) AS departure(tenant text, max_epoch bigint)
			WHERE lease.tenant = departure.tenant COLLATE "C" RETURNING lease.tenant)
		UPDATE cellshift.ownership SET has_departed = true WHERE tenant IN (TABLE searched) AND state = 'foreign' AND NOT has_departed`, departures)
	if err != nil {
		return fmt.Errorf("record the departures: %w", err)
	}
	return nil
}
