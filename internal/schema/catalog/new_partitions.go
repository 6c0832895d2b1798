package catalog

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/jackc/pgx/v5"

	"github.com/cellshift/cellshift/internal/pg"
)

// attachmentsTable has the records of cellshift.record_new_partitions.
const attachmentsTable = "cellshift.attached_partition"

// partitionHistorySQL reads the records of cellshift.record_new_partitions.
const partitionHistorySQL = `
	SELECT root, array_agg(relation) FILTER (WHERE is_logged), count(*) FILTER (WHERE NOT is_logged) FROM cellshift.attached_partition,
		LATERAL (SELECT CASE WHEN relation IN (SELECT inhrelid FROM pg_inherits) THEN empty_version = cellshift.get_partition_version(relation) END IS TRUE OFFSET 0) AS state(is_logged)
	GROUP BY root`

// plainPartitionsSQL selects the logged partitions that are not in $1, and have only what they inherit. Each has the owner, privileges and
// row security of an earlier member of its table, which the description names. That description is equal on two cells if the partitions are.
// The OIDs include the fence's functions that are not in $2, since a table has some of its own until it is attached.
const plainPartitionsSQL = `
	SELECT array_agg(oid) || ARRAY(` + functionsSQL + ` AND oid <> ALL ($2)), coalesce(string_agg(description, ', ' ORDER BY description COLLATE "C"), '') FROM (
		SELECT new.oid, concat_ws(' ', new.oid::regclass, inhparent::regclass, pg_get_expr(new.relpartbound, 0), model.name, new.relreplident, (
			SELECT string_agg(concat_ws(' ', attname, attnotnull, pg_get_expr(adbin, adrelid)), ' ' ORDER BY attname)
			FROM pg_attribute LEFT JOIN pg_attrdef ON (adrelid, adnum) = (attrelid, attnum) WHERE attrelid = new.oid AND attnum > 0 AND NOT attisdropped))
		FROM (SELECT * FROM cellshift.attached_partition WHERE relation <> ALL ($1) OFFSET 0) AS attached
		JOIN pg_class AS new ON new.oid = relation JOIN pg_inherits ON inhrelid = new.oid, LATERAL (
			SELECT min(oid::regclass::text COLLATE "C") FROM pg_class AS old
			WHERE oid = ANY (inhparent || ARRAY(SELECT inhrelid FROM pg_inherits AS sibling WHERE sibling.inhparent = pg_inherits.inhparent)) AND oid = ANY ($1)
				AND (old.relowner, old.relacl::text, old.relrowsecurity, old.relforcerowsecurity) IS NOT DISTINCT FROM (new.relowner, new.relacl::text, new.relrowsecurity, new.relforcerowsecurity)
		) AS model(name)
		WHERE new.relkind = 'r' AND new.relpersistence = 'p' AND NOT new.relhasrules AND model.name IS NOT NULL AND empty_version = cellshift.get_partition_version(relation)
			AND NOT EXISTS (SELECT FROM pg_constraint WHERE conrelid = new.oid AND coninhcount = 0 AND conparentid = 0)
			AND NOT EXISTS (SELECT FROM pg_index JOIN pg_class ON oid = indexrelid WHERE indrelid = new.oid AND NOT relispartition)
			AND NOT EXISTS (SELECT FROM pg_trigger AS own WHERE tgrelid = new.oid AND NOT tgisinternal
				AND tgenabled IS DISTINCT FROM (SELECT tgenabled FROM pg_trigger WHERE oid = own.tgparentid) AND NOT (tgparentid = 0 AND starts_with(tgname, 'cellshift_')))
			AND NOT EXISTS (SELECT FROM pg_policy WHERE polrelid = new.oid)
			AND NOT EXISTS (SELECT FROM pg_attribute WHERE attrelid = new.oid AND attacl IS NOT NULL)
	) AS plain(oid, description)`

// NewPartitions describes the plain partitions that a cell has gained since a Catalog was read.
type NewPartitions string

// CheckUnchangedExceptPartitions is CheckUnchanged, but accepts new partitions that were attached empty and have nothing of their own.
// Two cells that were equal still are if the results are equal.
func (catalog *Catalog) CheckUnchangedExceptPartitions(ctx context.Context, conn *pgx.Conn) (added NewPartitions, err error) {
	err = catalog.CheckUnchanged(ctx, conn)
	if _, isRewritten := errors.AsType[*RewrittenError](err); isRewritten || !errors.Is(err, ErrChanged) {
		return "", err
	}
	var addedOIDs []uint32
	if err := conn.QueryRow(ctx, plainPartitionsSQL, slices.Collect(maps.Keys(catalog.digest.files)), catalog.digest.functionOIDs).Scan(&addedOIDs, &added); err != nil {
		return "", fmt.Errorf("%w, and its new partitions were not read: %s", ErrChanged, err.Error())
	}
	if added == "" {
		return "", ErrChanged
	}
	return added, catalog.checkDigest(ctx, conn, append(addedOIDs, catalog.digest.ignoredOIDs...))
}

// partitionHistory describes the partitions that were attached under the fence.
type partitionHistory struct {
	// loggedOIDs has the partitions that were empty at their attachment, and have changed only by writes that the fence has seen.
	loggedOIDs []uint32
	// otherCounts has the number of each table's other attachments. It rises when a partition leaves loggedOIDs, also by DROP TABLE.
	otherCounts map[uint32]int64
}

// readPartitionHistory returns an empty history on a cell whose fence has no such records.
func readPartitionHistory(ctx context.Context, querier pg.Querier) (partitionHistory, error) {
	history := partitionHistory{loggedOIDs: []uint32{}, otherCounts: map[uint32]int64{}}
	hasRecords, err := hasRelation(ctx, querier, attachmentsTable)
	if err == nil && hasRecords {
		var tableOID uint32
		var loggedOIDs []uint32
		var otherCount int64
		rows, _ := querier.Query(ctx, partitionHistorySQL)
		_, err = pgx.ForEachRow(rows, []any{&tableOID, &loggedOIDs, &otherCount}, func() error {
			history.loggedOIDs, history.otherCounts[tableOID] = append(history.loggedOIDs, loggedOIDs...), otherCount
			return nil
		})
	}
	if err != nil {
		return history, fmt.Errorf("read the attachments of partitions: %w", err)
	}
	return history, nil
}
