package catalog

import (
	"context"
	"fmt"
	"strings"

	"github.com/jackc/pgx/v5"

	"github.com/cellshift/cellshift/internal/pg"
)

// A digest changes with any DDL on a table other than those in $1, since that writes a new version of a catalog row.
const (
	digestFormat = `
		WITH relations AS MATERIALIZED (
			SELECT oid, xmin FROM pg_class WHERE %s AND oid::bigint >= 16384 AND relpersistence <> 't' AND oid <> ALL ($1))
		SELECT concat(count(*), '/', sum(xmin::text::bigint)), %s FROM (%s) versions`
	// Indexes and sequences are left out for a move, which builds the former itself.
	tablesCondition = "relkind IN ('r', 'p', 'c')"
	// The excluded functions are data: the fence replaces them for any tenant's move.
	objectVersionsSQL = `SELECT xmin FROM relations
		UNION ALL SELECT xmin FROM pg_proc WHERE oid >= 16384 AND pronamespace = to_regnamespace('cellshift') AND proname NOT IN ('probe_filter', 'is_admission_current', 'are_admissions_enabled', 'is_export_expected', 'is_exporting_at', 'has_import', 'is_in_zone', 'has_fenced_rows', 'has_assignments', 'is_remapped', 'get_share_ends')
		UNION ALL SELECT xmin FROM pg_namespace WHERE NOT starts_with(nspname, 'pg_')
		UNION ALL SELECT xmin FROM pg_type WHERE oid >= 16384 AND typtype IN ('e', 'd', 'r')
		UNION ALL SELECT xmin FROM pg_event_trigger WHERE evtname IN ('cellshift_ddl_command_end', 'cellshift_sql_drop')
		UNION ALL SELECT xmin FROM pg_enum`
	// replicaWriteSQL selects the time from which no link counts as enforced, or NULL. It has no row on a cell without the fence.
	replicaWriteSQL = `SELECT nullif(pg_sequence_last_value(oid), 0)::text::xid FROM pg_class WHERE relname = 'replica_write' AND relnamespace = to_regnamespace('cellshift')`
	// IS TRUE selects one scan of each catalog, not one lookup per table.
	detailVersionsSQL = `SELECT xmin FROM pg_attribute WHERE attnum > 0 AND (attrelid IN (SELECT oid FROM relations)) IS TRUE
		UNION ALL SELECT xmin FROM pg_trigger WHERE NOT tgisinternal AND (tgrelid IN (SELECT oid FROM relations)) IS TRUE
		UNION ALL SELECT xmin FROM pg_rewrite WHERE ev_enabled IN ('A', 'R') AND (ev_class IN (SELECT oid FROM relations)) IS TRUE
		UNION ALL SELECT xmin FROM pg_index WHERE (indisunique OR indisexclusion) AND (indrelid IN (SELECT oid FROM relations)) IS TRUE
		UNION ALL SELECT xmin FROM pg_constraint WHERE (conrelid IN (SELECT oid FROM relations)) IS TRUE
		UNION ALL SELECT xmin FROM pg_inherits WHERE (inhrelid IN (SELECT oid FROM relations)) IS TRUE`
	defaultVersionsSQL = `SELECT xmin FROM pg_attrdef WHERE (adrelid IN (SELECT oid FROM relations)) IS TRUE`

	// checkedDetailsKey names a connection's checkedDetails in its custom data.
	checkedDetailsKey = "catalog.checkedDetails"
)

var (
	detailDigestSQL   = fmt.Sprintf(digestFormat, tablesCondition, "ARRAY(SELECT oid FROM relations ORDER BY oid)", detailVersionsSQL)
	completeDigestSQL = fmt.Sprintf(digestFormat, "relkind <> 't'", "NULL", objectVersionsSQL+" UNION ALL "+detailVersionsSQL+" UNION ALL "+defaultVersionsSQL)
)

// Digest changes with any DDL on a permanent relation.
type Digest string

// ReadDigest is far cheaper than loading the schema, and needs none.
func ReadDigest(ctx context.Context, querier pg.Querier) (digest Digest, err error) {
	if err := querier.QueryRow(ctx, completeDigestSQL, []uint32{}).Scan(&digest, nil); err != nil {
		return "", fmt.Errorf("read catalog digest: %w", err)
	}
	return digest, nil
}

// splitDigest identifies one state of a cell's catalog.
//
// The details are nine tenths of the work, and a cutover cannot wait for them. But a change of a detail makes
// the server analyze each prepared statement that names its table again, which gives the constant 'now' in
// objectDigestSQL a new value. So a connection reads the details only when that value has changed.
type splitDigest struct {
	objects, details string
	objectDigestSQL  string
	ignoredOIDs      []uint32
}

// checkedDetails records that a connection found details after it had analyzed objectDigestSQL at analysisTime.
type checkedDetails struct{ details, analysisTime string }

func readSplitDigest(ctx context.Context, querier pg.Querier, ignoredOIDs []uint32) (splitDigest, error) {
	digest := splitDigest{ignoredOIDs: ignoredOIDs}
	var relations []uint32
	if err := querier.QueryRow(ctx, detailDigestSQL, ignoredOIDs).Scan(&digest.details, &relations); err != nil {
		return digest, err
	}
	// A regclass constant is a dependency that takes no lock.
	var dependencies strings.Builder
	for _, relation := range relations {
		fmt.Fprintf(&dependencies, ", '%d'::regclass", relation)
	}
	digest.objectDigestSQL = fmt.Sprintf(digestFormat, tablesCondition, "CASE WHEN cardinality(ARRAY[NULL"+dependencies.String()+"]) > 0 THEN 'now'::timestamptz::text END", objectVersionsSQL+" UNION ALL "+replicaWriteSQL)
	err := querier.QueryRow(ctx, digest.objectDigestSQL, ignoredOIDs).Scan(&digest.objects, nil)
	return digest, err
}

// CheckUnchanged returns ErrChanged if DDL has committed since ReadCatalog. conn must not be in a transaction.
func (catalog *Catalog) CheckUnchanged(ctx context.Context, conn *pgx.Conn) error {
	expected, customData := &catalog.digest, conn.PgConn().CustomData()
	var objects string
	current := checkedDetails{details: expected.details}
	err := conn.QueryRow(ctx, expected.objectDigestSQL, pgx.QueryExecModeCacheStatement, expected.ignoredOIDs).Scan(&objects, &current.analysisTime)
	if err == nil && customData[checkedDetailsKey] != current {
		err = conn.QueryRow(ctx, detailDigestSQL, expected.ignoredOIDs).Scan(&current.details, nil)
	}
	if err != nil {
		return fmt.Errorf("read catalog digest: %w", err)
	}
	customData[checkedDetailsKey] = current
	if objects != expected.objects || current.details != expected.details {
		return ErrChanged
	}
	return nil
}
