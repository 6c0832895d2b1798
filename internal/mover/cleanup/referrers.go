package cleanup

import (
	"context"
	"fmt"

	"github.com/cellshift/cellshift/internal/data/refcheck"
	"github.com/cellshift/cellshift/internal/data/transfer"
)

func (purge Purge) getReferrers() refcheck.Referrers {
	event := refcheck.EventAbort
	if purge.WasServed {
		event = refcheck.EventPurge
	}
	return refcheck.Referrers{
		Tenant: purge.Lease.Tenant, Event: event,
		Cell: refcheck.Cell{Name: purge.CellName, Schema: purge.Schema, Pool: purge.Pool},
	}
}

// checkReferrers refuses, before any row is deleted, a purge that would leave a reference dangling, or whose rules select other rows than the copy.
func (purge Purge) checkReferrers(ctx context.Context) error {
	if purge.WasServed {
		if err := purge.checkRules(ctx); err != nil {
			return err
		}
	}
	violations, err := purge.getReferrers().CheckTenant(ctx, purge.Throttle.RunRead)
	if err != nil {
		return err
	}
	return newReferrerError(violations)
}

// newReferrerError returns nil if there are no violations.
func newReferrerError(violations []refcheck.Violation) error {
	if len(violations) == 0 {
		return nil
	}
	return fmt.Errorf("%w: deleting its rows would break references: %s", transfer.ErrUnmovable, refcheck.Summarize(violations))
}
