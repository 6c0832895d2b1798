package fence

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/cellshift/cellshift/internal/pg"
	"github.com/cellshift/cellshift/internal/tenancy"
	"github.com/cellshift/cellshift/internal/util/sliceutil"
)

// feature is a directory of sql/features, whose functions a cell gets when its tenancy file first needs them.
// They stay afterwards, because triggers and open transactions can still call them, and each release replaces them.
type feature struct {
	directory string
	// markerFunction is one of the functions. Every release that has the feature defines it.
	markerFunction string
	isNeeded       func(*tenancy.Schema) bool
}

var features = []feature{
	{"global", "admit_replica_write", func(schema *tenancy.Schema) bool { return schema.GlobalHome != "" }},
	{"shared_rows", "guard_assigned_rows", hasTable(func(table *tenancy.Table) bool { return table.IsAssigned || table.Sharing == tenancy.SharingImmutable })},
	{"remap", "find_new_id", hasTable(func(table *tenancy.Table) bool { return len(table.ListRemappableColumns()) > 0 })},
	{"tenant_sequences", "exhaust_sequences", func(schema *tenancy.Schema) bool {
		return slices.ContainsFunc(schema.Sequences.ListMatchers(), func(matcher tenancy.SequenceMatcher) bool { return matcher.Kind == tenancy.SequenceTenant })
	}},
}

func hasTable(predicate func(*tenancy.Table) bool) func(*tenancy.Schema) bool {
	return func(schema *tenancy.Schema) bool { return slices.ContainsFunc(schema.Tables, predicate) }
}

// formatScript returns the SQL that defines the feature's functions if their existence equals isInstalled.
func (f feature) formatScript(isInstalled bool) string {
	script := readSQLDirectory("features/" + f.directory)
	return "DO " + pg.QuoteLiteral(fmt.Sprintf("BEGIN IF (to_regproc('cellshift.%s') IS NOT NULL) = %t THEN EXECUTE %s; END IF; END", f.markerFunction, isInstalled, pg.QuoteLiteral(script))) + ";\n"
}

// formatFeatureUpgrades returns the SQL that replaces the functions of the features that a cell has.
func formatFeatureUpgrades() string {
	return strings.Join(sliceutil.Map(features, func(f feature) string { return f.formatScript(true) }), "")
}

// listFeatureRepairs returns a repair for each feature that schema needs and the cell lacks. They must precede the tables' repairs.
func listFeatureRepairs(ctx context.Context, querier pg.Querier, schema *tenancy.Schema) (repairs []repair, err error) {
	for _, f := range features {
		if !f.isNeeded(schema) {
			continue
		}
		var isInstalled bool
		if err := querier.QueryRow(ctx, "SELECT to_regproc('cellshift.' || $1) IS NOT NULL", f.markerFunction).Scan(&isInstalled); err != nil {
			return nil, fmt.Errorf("find function cellshift.%s: %w", f.markerFunction, err)
		}
		if !isInstalled {
			// A REVOKE on the whole schema would also change the trigger functions, and so make a move verify every table again.
			repairs = append(repairs, repair{problem: "the functions of feature " + f.directory + " are missing", sql: "SET LOCAL cellshift.is_installing = on; " + f.formatScript(false) + `
				SELECT cellshift.execute_ddl(format('REVOKE ALL ON FUNCTION %s FROM PUBLIC', oid::regprocedure)) FROM pg_proc WHERE pronamespace = 'cellshift'::regnamespace AND xmin = pg_current_xact_id()::xid`})
		}
	}
	return repairs, nil
}
