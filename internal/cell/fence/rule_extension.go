package fence

import (
	"context"
	"fmt"
	"strings"

	"github.com/jackc/pgx/v5"

	"github.com/cellshift/cellshift/internal/domain"
	"github.com/cellshift/cellshift/internal/tenancy"
)

// RuleExtension is a table whose new rule can give a tenant rows that had none.
type RuleExtension struct {
	Table *tenancy.Table
	// PreviousCount is the number of leading alternatives that the fence enforces already.
	PreviousCount int
}

// listExtensions returns the owned tables of next with more alternatives than enforcedCounts has for them.
func listExtensions(next *tenancy.Schema, enforcedCounts map[tenancy.TableName]int) (extensions []RuleExtension) {
	for _, table := range next.Tables {
		if rule := next.GetOwnerRule(table); rule != nil && len(rule.Alternatives) > enforcedCounts[table.Name] {
			extensions = append(extensions, RuleExtension{table, enforcedCounts[table.Name]})
		}
	}
	return extensions
}

// wasClassified reports whether Install has seen the table with a rule. Any other table blocks every move, so it is newer
// than each copy on the cell, and a migration has derived its rows from that copy. An earlier release's fence has no record.
func wasClassified(ctx context.Context, transaction pgx.Tx, table *tenancy.Table) (hadRule bool, err error) {
	err = transaction.QueryRow(ctx, "SELECT to_regclass('cellshift.classified_table') IS NULL").Scan(&hadRule)
	if err == nil && !hadRule {
		err = transaction.QueryRow(ctx, `SELECT $1::oid IN (SELECT relation::oid FROM cellshift.classified_table
			UNION ALL SELECT relation FROM cellshift.fenced_table WHERE definition_digest <> ''
			UNION ALL SELECT unnest(unfenced_tables) FROM cellshift.installation)`, table.OID).Scan(&hadRule)
	}
	if err != nil {
		return false, fmt.Errorf("look up the earlier rule of %s: %w", table.Name, err)
	}
	return hadRule, nil
}

// FindExtendedCopy returns a table in which extensions add a row to one of copies, and that copy's tenant; or nil.
// No move has copied such a row, and the next repair or purge of the copy would delete it.
func FindExtendedCopy(ctx context.Context, conn *pgx.Conn, next *tenancy.Schema, extensions []RuleExtension, copies []Status) (*tenancy.Table, domain.TenantKey, error) {
	transaction, err := conn.Begin(ctx)
	if err != nil {
		return nil, "", err
	}
	defer func() { _ = transaction.Rollback(ctx) }() // The functions of next must not outlive the search.
	if _, err := transaction.Exec(ctx, "SET LOCAL idle_in_transaction_session_timeout = '5s';"+strings.Join(next.GetFunctionDDL(), ";")); err != nil {
		return nil, "", fmt.Errorf("define the functions of the new rules: %w", err)
	}
	for _, extension := range extensions {
		if hadRule, err := wasClassified(ctx, transaction, extension.Table); err != nil {
			return nil, "", err
		} else if !hadRule {
			continue
		}
		for _, status := range copies {
			table, hasRow := extension.Table, false
			query := fmt.Sprintf("SELECT count(*) > 0 FROM %s t WHERE %s", table.GetRelation(), table.GetNewlyOwnedPredicate("t", status.Tenant, extension.PreviousCount))
			if err := transaction.QueryRow(ctx, query, pgx.QueryExecModeExec).Scan(&hasRow); err != nil {
				return nil, "", fmt.Errorf("search %s for rows that the new rule gives a tenant: %w", table.Name, err)
			}
			if hasRow {
				return table, status.Tenant, nil
			}
		}
	}
	return nil, "", nil
}
