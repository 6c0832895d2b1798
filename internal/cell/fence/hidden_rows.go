package fence

import (
	"context"
	"errors"
	"fmt"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5"

	"github.com/cellshift/cellshift/internal/pg"
	"github.com/cellshift/cellshift/internal/tenancy"
)

// listPolicyRepairs returns what gives the policy of hide_unowned to those of tables that have that option, and to no other table.
func listPolicyRepairs(ctx context.Context, querier pg.Querier, tables []*tenancy.Table) ([]repair, error) {
	var installed map[uint32]string
	err := querier.QueryRow(ctx, `SELECT json_object_agg(polrelid, CASE WHEN relrowsecurity THEN polname END)
		FROM pg_policy JOIN pg_class ON pg_class.oid = polrelid WHERE starts_with(polname, 'cellshift_hide_')`).Scan(&installed)
	if err != nil {
		return nil, fmt.Errorf("read the policies of hide_unowned: %w", err)
	}
	var repairs []repair
	for _, table := range tables {
		if !table.HidesUnowned {
			continue
		}
		expression := table.GetOwnerExpression(table.Name.Quote())
		// The name is equal on all cells, whose policies a move compares.
		name := "cellshift_hide_" + getDigest(expression)[:8]
		if installed[table.OID] != name {
			repairs = append(repairs, repair{
				problem:   fmt.Sprintf("table %s: its policy for hide_unowned is missing or outdated", table.Name),
				relations: []uint32{table.OID},
				sql:       "SELECT cellshift.set_hiding_policy(" + formatList([]string{formatInteger(table.OID), name, expression}, pg.QuoteLiteral) + ")",
			})
		}
		delete(installed, table.OID)
	}
	for relation := range installed {
		repairs = append(repairs, repair{
			problem:   fmt.Sprintf("the table with OID %d has a policy for hide_unowned, and no such rule", relation),
			relations: []uint32{relation},
			sql:       fmt.Sprintf("SELECT cellshift.set_hiding_policy(%d::oid, NULL, NULL)", relation),
		})
	}
	return repairs, nil
}

// CheckHidingPrivileges fails if Install would refuse hide_unowned on a table of schema. It checks nothing on a cell with another release's fence.
func CheckHidingPrivileges(ctx context.Context, querier pg.Querier, schema *tenancy.Schema) error {
	for _, table := range schema.Tables {
		if !table.HidesUnowned {
			continue
		}
		if _, err := querier.Exec(ctx, "SELECT cellshift.check_hiding_privileges($1::oid)", table.OID); err != nil && !pg.HasCode(err, pgerrcode.UndefinedFunction) {
			return err
		}
	}
	return nil
}

// removePolicies undoes hide_unowned on every table.
func removePolicies(ctx context.Context, conn *pgx.Conn) error {
	repairs, err := listPolicyRepairs(ctx, conn, nil)
	for _, repair := range repairs {
		err = errors.Join(err, ExecuteDDL(ctx, conn, repair.sql, repair.relations...))
	}
	return err
}
