package replicate

import (
	"context"

	"github.com/cellshift/cellshift/internal/mover/changelog"
	"github.com/cellshift/cellshift/internal/mover/closure"
	"github.com/cellshift/cellshift/internal/mover/transfer"
	"github.com/cellshift/cellshift/internal/tenancy"
)

// checkCreatedRows checks the references of the immutable rows that the tenant has created, which no chunk's check
// reaches until the tenant uses them. It reads them until they have passed under the current checker; the rounds check later ones.
func (run *run) checkCreatedRows(ctx context.Context) (*waitReason, error) {
	checker := run.closure.checker.Load()
	if run.closure.createdRowsChecker == checker {
		return nil, nil
	}
	for _, source := range run.source.Catalog.Schema.Tables {
		if source.Kind != tenancy.KindShared || source.Sharing != tenancy.SharingImmutable || len(source.References) == 0 {
			continue
		}
		table := run.applier.Catalog.GetTable(source.OID)
		var violations []closure.Violation
		err := run.applier.VisitCreatedKeys(ctx, table, func(keys []changelog.Key) (err error) {
			if len(violations) == 0 {
				violations, err = checker.CheckRound(ctx, "", keysByTable{table: keys}, transfer.PriorityNormal)
			}
			return err
		})
		if err != nil || len(violations) > 0 {
			return describeViolations(violations), err
		}
	}
	run.closure.createdRowsChecker = checker
	return nil, nil
}
