package preflight

import (
	"context"
	"fmt"
	"slices"

	"github.com/jackc/pgx/v5"

	"github.com/cellshift/cellshift/internal/data/transfer"
	"github.com/cellshift/cellshift/internal/domain"
	"github.com/cellshift/cellshift/internal/pg"
	"github.com/cellshift/cellshift/internal/tenancy"
)

// containingTypesSQL is the recursive term of a query listed_type(oid). It adds the domains, arrays and composite types that contain those types.
const containingTypesSQL = `
	UNION SELECT container FROM listed_type r JOIN (
		SELECT oid, unnest(ARRAY[typbasetype, typelem]) FROM pg_type WHERE typtype = 'd' OR typcategory = 'A'
		UNION ALL SELECT t.oid, atttypid FROM pg_type t JOIN pg_attribute ON attrelid = typrelid WHERE attrelid >= 16384 AND attnum > 0
	) containment(container, part) ON part = r.oid`

// Each query returns (root table, object name) for the tables in $1 and their partitions.
const (
	largeObjectColumnsSQL = `
		WITH RECURSIVE listed_type(oid) AS (SELECT 'oid'::regtype::oid ` + containingTypesSQL + `)
		SELECT attrelid::regclass::text, quote_ident(attname) FROM pg_attribute
		WHERE attrelid = ANY ($1::oid[]) AND attnum > 0 AND NOT attisdropped AND atttypid = ANY (ARRAY(SELECT oid FROM listed_type))`
	foreignPartitionsSQL = `
		SELECT pg_partition_root(ftrelid)::text, ftrelid::regclass::text FROM pg_foreign_table WHERE pg_partition_root(ftrelid) = ANY ($1::oid[])`
	// The column conperiod exists from PostgreSQL 18.
	temporalKeysSQL = `
		SELECT conrelid::regclass::text, quote_ident(conname) FROM pg_constraint c
		WHERE contype = 'f' AND conparentid = 0 AND to_jsonb(c) -> 'conperiod' = 'true'
		  AND ARRAY[conrelid, confrelid, pg_partition_root(conrelid)::oid, pg_partition_root(confrelid)::oid] && $1::oid[]`
	rowSecuritySQL = `
		SELECT oid::regclass::text, quote_ident(current_user) FROM pg_class WHERE relrowsecurity AND oid = ANY ($1::oid[]) AND row_security_active(oid)`
)

var replicaTriggersSQL, replicaRulesSQL = transfer.GetReplicaTriggersSQL("$1"), transfer.GetReplicaRulesSQL("$1")

// unsupportedFeatures are refused, because a move would lose or change data.
// description is formatted with the table, the object and the cell.
var unsupportedFeatures = []struct {
	sql, description, remedy string
	onSource, onTarget       bool
}{
	{largeObjectColumnsSQL, "column %[2]s of table %[1]s on cell %[3]s can reference large objects, which are not moved",
		"store the content in a bytea column, or change the column's type to bigint if it does not reference large objects", true, false},
	{foreignPartitionsSQL, "partition %[2]s of table %[1]s on cell %[3]s is a foreign table, whose rows cannot be fenced",
		"detach the partition", true, true},
	{replicaTriggersSQL, "trigger %[2]s of table %[1]s on cell %[3]s is enabled for replica sessions, so it would fire for copied rows",
		"run ALTER TABLE ... ENABLE TRIGGER ..., which restores the default firing mode", false, true},
	{replicaRulesSQL, "rule %[2]s of table %[1]s on cell %[3]s is enabled for replica sessions, so it would rewrite the mover's statements",
		"run ALTER TABLE ... ENABLE RULE ..., which restores the default firing mode", false, true},
	{temporalKeysSQL, "foreign key %[2]s of table %[1]s on cell %[3]s has a PERIOD, so one row can reference several, which the reference checks cannot follow",
		"drop the constraint, or replace it with a foreign key without PERIOD", true, false},
	{rowSecuritySQL, "row security of table %[1]s on cell %[3]s hides rows from role %[2]s",
		"run ALTER ROLE ... BYPASSRLS for the role in the cell's DSN", true, true},
}

func (r *run) checkUnsupported(ctx context.Context) (problems []*problem, err error) {
	err = r.sessions.useSession(ctx, func(current session) error {
		sourceProblems, err := findUnsupported(ctx, current.source, r.SourceName, r.SourceSchema, true)
		if err != nil {
			return err
		}
		indexProblems, err := r.findSettingDependentIndexes(ctx, current.source)
		if err != nil {
			return err
		}
		targetProblems, err := findUnsupported(ctx, current.target, r.TargetName, r.TargetSchema, false)
		problems = slices.Concat(sourceProblems, indexProblems, targetProblems)
		return err
	})
	return problems, err
}

func findUnsupported(ctx context.Context, q pg.Querier, name domain.CellName, schema *tenancy.Schema, isSource bool) ([]*problem, error) {
	problems, err := checkHypertables(ctx, q, "cell "+string(name))
	if err != nil {
		return nil, err
	}
	oids := listMovedOIDs(schema)
	for _, feature := range unsupportedFeatures {
		if isSource && !feature.onSource || !isSource && !feature.onTarget {
			continue
		}
		rows, _ := q.Query(ctx, feature.sql, oids)
		var table, object string
		if _, err := pgx.ForEachRow(rows, []any{&table, &object}, func() error {
			problems = append(problems, newBlocker("unsupported", fmt.Sprintf(feature.description, table, object, name), feature.remedy))
			return nil
		}); err != nil {
			return nil, fmt.Errorf("read the catalog of cell %s: %w", name, err)
		}
	}
	return problems, nil
}

// HasReplicaTriggers reports whether a trigger or a rule of the application fires for a mover's writes to the cell of querier.
func HasReplicaTriggers(ctx context.Context, querier pg.Querier, schema *tenancy.Schema) (hasTriggers bool, err error) {
	err = querier.QueryRow(ctx, "SELECT EXISTS ("+replicaTriggersSQL+") OR EXISTS ("+replicaRulesSQL+")", listMovedOIDs(schema)).Scan(&hasTriggers)
	return hasTriggers, err
}

func listMovedOIDs(schema *tenancy.Schema) []uint32 {
	var oids []uint32
	for _, table := range listTables(schema, tenancy.KindOwned, tenancy.KindShared) {
		oids = append(oids, table.OID)
	}
	return oids
}
