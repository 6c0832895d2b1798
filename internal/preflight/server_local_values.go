package preflight

import (
	"context"
	"fmt"

	"github.com/jackc/pgx/v5"

	"github.com/cellshift/cellshift/internal/feature/idrange"
	"github.com/cellshift/cellshift/internal/tenancy"
)

const serverLocalCheckName = "server-local"

// serverCounterUsesSQL names the columns and trigger functions of the tables in $1 that store transaction IDs or WAL positions.
// A function that mentions xmin compares the ID with a row's, which works on any server.
const serverCounterUsesSQL = `
	WITH RECURSIVE listed_type(oid) AS (SELECT unnest('{xid, xid8, pg_snapshot, txid_snapshot, pg_lsn}'::regtype[])::oid ` + containingTypesSQL + `),
	counter_call(pattern) AS (SELECT '\m(txid_current|pg_current_xact_id|pg_current_snapshot|pg_current_wal_)\w*\s*\(')
	SELECT format('column %s.%I.%I', relnamespace::regnamespace, relname, attname) COLLATE "C"
	FROM pg_class JOIN pg_attribute ON attrelid = pg_class.oid AND attnum > 0 AND NOT attisdropped
	LEFT JOIN pg_attrdef ON (adrelid, adnum) = (attrelid, attnum), counter_call
	WHERE pg_class.oid = ANY ($1::oid[])
		AND (atttypid = ANY (ARRAY(SELECT oid FROM listed_type)) OR CASE WHEN attgenerated = '' THEN pg_get_expr(adbin, 0) COLLATE "C" ~ pattern END)
	UNION
	SELECT format('function %s.%I()', pronamespace::regnamespace, proname) FROM pg_proc, counter_call
	WHERE CASE WHEN pronamespace::regnamespace::text <> 'cellshift' THEN prosrc ~* pattern AND prosrc !~* '\mxmin\M' END
		AND oid = ANY (ARRAY(SELECT tgfoid FROM pg_trigger WHERE NOT tgisinternal AND coalesce(pg_partition_root(tgrelid)::oid, tgrelid) = ANY ($1::oid[])))
	ORDER BY 1`

// checkServerLocalValues requires a declaration for each source of values that the target would not continue.
func (r *run) checkServerLocalValues(ctx context.Context) (problems []*problem, err error) {
	if r.IsRevert {
		return nil, nil
	}
	var sequenceNames, counterUses []string
	if err := r.sessions.useSession(ctx, func(current session) (err error) {
		if sequenceNames, err = idrange.ListCyclingSequences(ctx, current.source, r.SourceSchema); err != nil {
			return err
		}
		rows, _ := current.source.Query(ctx, serverCounterUsesSQL, listMovedOIDs(r.SourceSchema)) // CollectRows returns the error.
		counterUses, err = pgx.CollectRows(rows, pgx.RowTo[string])
		return err
	}); err != nil {
		return nil, fmt.Errorf("search cell %s for server-local values: %w", r.SourceName, err)
	}
	addProblem := func(name, cause, remedy, comment string) {
		if !r.SourceSchema.ServerLocalValues.Matches(name) {
			problems = append(problems, newUndeclared(serverLocalCheckName, name+" "+cause, remedy+", or list it under "+tenancy.ServerLocalValuesKey+" in the tenancy file",
				tenancy.NewListDeclaration(tenancy.ServerLocalValuesKey, name, comment)))
		}
	}
	for _, name := range sequenceNames {
		addProblem("sequence "+name, "has CYCLE and so gets no share: after a move, it can repeat the values of the tenant's rows",
			"run ALTER SEQUENCE ... NO CYCLE on every cell", "Its values may repeat or decrease after a move.")
	}
	for _, name := range counterUses {
		addProblem(name, "stores transaction IDs or WAL positions, which each server counts by itself: after a move, a query that compares them can miss rows",
			"order such rows by a sequence instead", "No query compares these values with the server's own, or orders rows by them.")
	}
	return problems, nil
}
