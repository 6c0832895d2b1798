package catalog

import (
	"context"
	"fmt"
	"maps"
	"strings"

	"github.com/jackc/pgx/v5"

	"github.com/cellshift/cellshift/internal/pg"
	"github.com/cellshift/cellshift/internal/util/sliceutil"
)

// A digest changes with any DDL on a table other than those in $1, since that writes a new version of a catalog row.
// Each grant of a share writes that of a sequence, so its name and privileges count instead.
const (
	relationsFormat = `
		WITH relations AS MATERIALIZED (
			SELECT oid, CASE WHEN relkind = 'S' THEN abs(hashtext(concat(relnamespace, relname, relowner, relacl))::bigint)::text::xid ELSE xmin END AS xmin,
				relkind, relfilenode, ` + relationContentSQL + `
			FROM pg_class WHERE %s AND oid::bigint >= 16384 AND relpersistence <> 't' AND oid <> ALL ($1))`
	relationContentSQL = "relnamespace, relname, relowner, relpersistence, relrowsecurity, relforcerowsecurity, relreplident"
	digestFormat       = relationsFormat + ` SELECT concat(count(*), '/', sum(xmin::text::bigint)), %s FROM (%s) versions`
	// Indexes and sequences are left out for a move, which builds the former itself.
	tablesCondition = "relkind IN ('r', 'p', 'c')"
	// objectVersionsSQL selects names and versions. The excluded functions are data: the fence replaces them for any tenant's move.
	objectVersionsSQL = `SELECT 'function ' || oid::regprocedure, xmin FROM pg_proc WHERE oid <> ALL ($1) AND oid >= 16384 AND pronamespace = to_regnamespace('cellshift') AND proname NOT IN ('probe_filter', 'is_admission_current', 'are_admissions_enabled', 'is_export_expected', 'is_exporting_at', 'is_write_delayed', 'has_import', 'is_in_zone', 'has_fenced_rows', 'has_assignments', 'is_remapped', 'get_share_ends')
		UNION ALL SELECT 'type ' || oid, xmin FROM pg_type WHERE oid >= 16384 AND typtype IN ('e', 'd', 'r')
		UNION ALL SELECT 'the event triggers', xmin FROM pg_event_trigger WHERE evtname IN ('cellshift_ddl_command_end', 'cellshift_sql_drop')
		UNION ALL SELECT 'type ' || enumtypid, xmin FROM pg_enum`
	relationVersionsSQL = `SELECT xmin FROM relations UNION ALL SELECT xmin FROM pg_namespace WHERE NOT starts_with(nspname, 'pg_')`
	// relationContentsSQL replaces relationVersionsSQL for a running move, which no grant, storage parameter or unused schema affects.
	relationContentsSQL = `SELECT abs(hashtext(content COLLATE "C")::bigint)::text::xid AS xmin FROM (
		SELECT concat_ws('/', oid, ` + relationContentSQL + `) FROM relations
		UNION ALL SELECT concat_ws('/', oid, nspname) FROM pg_namespace WHERE oid IN (
			SELECT relnamespace FROM relations UNION SELECT typnamespace FROM pg_type WHERE oid >= 16384 AND typtype IN ('e', 'd', 'r'))) contents(content)`
	// attachedTablesFormat selects the partitions among the OIDs of an array. A local table that is attached takes the rule of its root.
	attachedTablesFormat = `SELECT oid::text::xid FROM pg_class WHERE oid = ANY ('{%s}'::oid[]) AND relispartition`
	// attachmentsFormat selects every recorded attachment, and so also shows a partition that has been dropped again. The array has the local tables.
	attachmentsFormat = `SELECT relation::text::xid FROM ` + attachmentsTable + ` WHERE relation <> ALL ($1) OR relation = ANY ('{%s}'::oid[])`
	fileSumSQL        = `(SELECT coalesce(sum(relfilenode::bigint), 0)::text FROM relations)`
	// replicaWriteSQL selects the time from which no link counts as enforced, or NULL. It has no row on a cell without the fence.
	replicaWriteSQL = `SELECT nullif(pg_sequence_last_value(oid), 0)::text::xid FROM pg_class WHERE relname = 'replica_write' AND relnamespace = to_regnamespace('cellshift')`
	functionsSQL    = `SELECT oid FROM pg_proc WHERE oid >= 16384 AND pronamespace = to_regnamespace('cellshift')`
	// IS TRUE selects one scan of each catalog, not one lookup per table.
	columnsSQL = `FROM pg_attribute WHERE attnum > 0 AND (attrelid IN (SELECT oid FROM relations)) IS TRUE`
	// attachedVersionsSQL selects tables and versions. A foreign key gains a derived constraint for each partition of the table that it references.
	attachedVersionsSQL = `SELECT tgrelid, xmin FROM pg_trigger WHERE NOT tgisinternal AND (tgrelid IN (SELECT oid FROM relations)) IS TRUE
		UNION ALL SELECT ev_class, xmin FROM pg_rewrite WHERE ev_enabled IN ('A', 'R') AND (ev_class IN (SELECT oid FROM relations)) IS TRUE
		UNION ALL SELECT indrelid, xmin FROM pg_index WHERE (indisunique OR indisexclusion) AND (indrelid IN (SELECT oid FROM relations)) IS TRUE
		UNION ALL SELECT conrelid, xmin FROM pg_constraint WHERE (contype <> 'f' OR conparentid = 0) AND (conrelid IN (SELECT oid FROM relations)) IS TRUE
		UNION ALL SELECT inhrelid, xmin FROM pg_inherits WHERE (inhrelid IN (SELECT oid FROM relations)) IS TRUE`
	defaultVersionsSQL = `SELECT adrelid, xmin FROM pg_attrdef WHERE (adrelid IN (SELECT oid FROM relations)) IS TRUE`

	// checkedDetailsKey names a connection's checkedDetails in its custom data.
	checkedDetailsKey = "catalog.checkedDetails"
)

var (
	detailVersionsSQL = "SELECT xmin " + columnsSQL + " UNION ALL " + selectVersions(attachedVersionsSQL)
	detailDigestSQL   = fmt.Sprintf(digestFormat, tablesCondition, "ARRAY(SELECT oid FROM relations ORDER BY oid)", detailVersionsSQL)
	filesSQL          = `SELECT oid, relfilenode, coalesce(pg_partition_root(oid), oid)::oid FROM pg_class WHERE ` + tablesCondition + ` AND oid >= 16384 AND relpersistence <> 't' AND oid <> ALL ($1)`
	completeDigestSQL = fmt.Sprintf(digestFormat, "relkind <> 't'", "NULL",
		relationVersionsSQL+" UNION ALL "+selectVersions(objectVersionsSQL)+" UNION ALL "+detailVersionsSQL+" UNION ALL "+selectVersions(defaultVersionsSQL))
)

// selectVersions returns a query for the second column of pairsSQL.
func selectVersions(pairsSQL string) string {
	return "SELECT xmin FROM (" + pairsSQL + ") AS pairs(object, xmin)"
}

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
	objects, details, fileSum string
	objectDigestSQL           string
	ignoredOIDs               []uint32
	// functionOIDs has the fence's functions.
	functionOIDs []uint32
	// files has each table and partition by its OID.
	files map[uint32]relationFile
}

// relationFile is the storage of a table, or of one of its partitions.
type relationFile struct{ fileNode, tableOID uint32 }

// RewrittenError is an ErrChanged whose only cause is that tables have new files, as after TRUNCATE or VACUUM FULL.
type RewrittenError struct {
	// TableOIDs names a partition by its root.
	TableOIDs []uint32
}

func (err *RewrittenError) Error() string {
	return fmt.Sprintf("%s: the tables with OIDs %d were truncated or rewritten", ErrChanged, err.TableOIDs)
}

func (err *RewrittenError) Unwrap() error { return ErrChanged }

func readFiles(ctx context.Context, querier pg.Querier, ignoredOIDs []uint32) (map[uint32]relationFile, error) {
	files := map[uint32]relationFile{}
	var oid uint32
	var file relationFile
	rows, _ := querier.Query(ctx, filesSQL, ignoredOIDs)
	_, err := pgx.ForEachRow(rows, []any{&oid, &file.fileNode, &file.tableOID}, func() error {
		files[oid] = file
		return nil
	})
	return files, err
}

func hasRelation(ctx context.Context, querier pg.Querier, qualifiedName string) (exists bool, err error) {
	err = querier.QueryRow(ctx, "SELECT to_regclass($1) IS NOT NULL", qualifiedName).Scan(&exists)
	return exists, err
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
	ignoredList := strings.Join(sliceutil.Map(ignoredOIDs, func(oid uint32) string { return fmt.Sprint(oid) }), ",")
	attachedTablesSQL := fmt.Sprintf(attachedTablesFormat, ignoredList)
	hasAttachments, err := hasRelation(ctx, querier, attachmentsTable)
	if err != nil {
		return digest, err
	}
	if hasAttachments {
		attachedTablesSQL += " UNION ALL " + fmt.Sprintf(attachmentsFormat, ignoredList)
	}
	hasRenames, err := hasRelation(ctx, querier, renamesTable)
	if err != nil {
		return digest, err
	}
	if hasRenames {
		attachedTablesSQL += " UNION ALL " + formerTableNamesSQL
	}
	digest.objectDigestSQL = fmt.Sprintf(digestFormat, tablesCondition, "CASE WHEN cardinality(ARRAY[NULL"+dependencies.String()+"]) > 0 THEN 'now'::timestamptz::text END, "+fileSumSQL,
		relationContentsSQL+" UNION ALL "+selectVersions(objectVersionsSQL)+" UNION ALL "+replicaWriteSQL+" UNION ALL "+attachedTablesSQL)
	err = querier.QueryRow(ctx, digest.objectDigestSQL, ignoredOIDs).Scan(&digest.objects, nil, &digest.fileSum)
	if err == nil {
		err = querier.QueryRow(ctx, "SELECT ARRAY("+functionsSQL+")").Scan(&digest.functionOIDs)
	}
	if err == nil {
		digest.files, err = readFiles(ctx, querier, ignoredOIDs)
	}
	return digest, err
}

// CheckUnchanged returns ErrChanged, or a RewrittenError, if DDL that can affect a move has committed since ReadCatalog.
// conn must not be in a transaction.
func (catalog *Catalog) CheckUnchanged(ctx context.Context, conn *pgx.Conn) error {
	return catalog.checkDigest(ctx, conn, catalog.digest.ignoredOIDs)
}

func (catalog *Catalog) checkDigest(ctx context.Context, conn *pgx.Conn, ignoredOIDs []uint32) error {
	expected, customData := &catalog.digest, conn.PgConn().CustomData()
	var objects, fileSum string
	current := checkedDetails{details: expected.details}
	err := conn.QueryRow(ctx, expected.objectDigestSQL, pgx.QueryExecModeCacheStatement, ignoredOIDs).Scan(&objects, &current.analysisTime, &fileSum)
	if err == nil && customData[checkedDetailsKey] != current {
		err = conn.QueryRow(ctx, detailDigestSQL, ignoredOIDs).Scan(&current.details, nil)
	}
	if err != nil {
		return fmt.Errorf("read catalog digest: %w", err)
	}
	customData[checkedDetailsKey] = current
	if objects != expected.objects || current.details != expected.details {
		return ErrChanged
	}
	if fileSum == expected.fileSum {
		return nil
	}
	files, err := readFiles(ctx, conn, ignoredOIDs)
	if err != nil {
		return fmt.Errorf("read the tables' files: %w", err)
	}
	if len(files) != len(expected.files) || maps.Equal(files, expected.files) { // Further DDL has committed meanwhile.
		return ErrChanged
	}
	rewritten := &RewrittenError{}
	for oid, file := range files {
		if file != expected.files[oid] && !catalog.isUnusedTable(catalog.definitions[definitionKey{oid: oid}]) {
			rewritten.TableOIDs = sliceutil.AppendDistinct(rewritten.TableOIDs, file.tableOID)
		}
	}
	if len(rewritten.TableOIDs) == 0 {
		return nil
	}
	return rewritten
}
