package refcheck

import (
	"context"
	"fmt"

	"github.com/jackc/pgx/v5"

	"github.com/cellshift/cellshift/internal/cell/fence"
	"github.com/cellshift/cellshift/internal/pg"
	"github.com/cellshift/cellshift/internal/tenancy"
)

// describeReference identifies a reference in cellshift.checked_reference.
func describeReference(reference *tenancy.Reference) string {
	return fmt.Sprint(reference.Child.Name, " ", reference.Parent.Name, " ", reference.GetJoinCondition("c", "p"))
}

// RecordSearchedReferences stores, on the source, what a later revert needs to tell a dangling reference from one that the move has broken.
func (checker *Checker) RecordSearchedReferences(ctx context.Context, lease fence.Lease) error {
	referrers, descriptions := Referrers{Event: EventActivation}, []string{}
	for _, table := range checker.Source.Schema.Tables {
		for _, reference := range referrers.listSearchedReferences(table) {
			descriptions = append(descriptions, describeReference(reference))
		}
	}
	return checker.Source.Pool.Use(ctx, func(conn *pgx.Conn) error {
		if _, err := conn.Exec(ctx, pg.FormatSQL(`INSERT INTO cellshift.checked_reference SELECT @tenant@, @descriptions@::text[] WHERE @is_exporting@
			ON CONFLICT (tenant) DO UPDATE SET descriptions = excluded.descriptions`, pg.Operands{
			"tenant": pg.QuoteLiteral(checker.Tenant), "descriptions": pg.QuoteArray(descriptions), "is_exporting": fence.GetExportPredicate(lease),
		})); err != nil {
			return fmt.Errorf("record the searched references on %s: %w", checker.Source.Name, err)
		}
		return nil
	})
}

// readSearchedReferences returns the descriptions that the move from the target has recorded.
func (checker *Checker) readSearchedReferences(ctx context.Context) (map[string]bool, error) {
	results, err := checker.Target.runScript(ctx, "", []string{"SELECT unnest(descriptions) FROM cellshift.checked_reference WHERE tenant = " + pg.QuoteLiteral(checker.Tenant)})
	if err != nil {
		return nil, err
	}
	descriptions := map[string]bool{}
	for _, row := range results[0] {
		descriptions[string(row[0])] = true
	}
	return descriptions, nil
}
