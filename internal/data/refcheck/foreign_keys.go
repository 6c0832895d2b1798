package refcheck

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"

	"github.com/jackc/pgx/v5"

	"github.com/cellshift/cellshift/internal/data/transfer"
	"github.com/cellshift/cellshift/internal/pg"
	"github.com/cellshift/cellshift/internal/tenancy"
)

const (
	// uncheckedRelationsSQL lists, for the links with the children $1, the parents $2 and the descriptions $3, the child's tables and partitions that
	// have no current record. A record is outdated by a write in replica role, and by a change of the key's triggers or of those that count such writes.
	uncheckedRelationsSQL = `
	SELECT position - 1, member, member::regclass::text, description, version, is_enabled IS TRUE, (SELECT reltuples::bigint FROM pg_class WHERE oid = member)
	FROM unnest($1::oid[], $2::oid[], $3::text[]) WITH ORDINALITY AS links(child, parent, description, position), cellshift.list_members(child) AS member,
		LATERAL (SELECT bool_and(tgenabled <> 'D') AS is_enabled,
				md5(concat(string_agg(t.oid::text || ' ' || t.xmin::text, ',' ORDER BY t.oid), '/', (SELECT pg_sequence_last_value(to_regclass('cellshift.replica_write_count'))))) AS version
			FROM pg_trigger t WHERE tgrelid = ANY (member || ARRAY(SELECT cellshift.list_members(parent))) AND (starts_with(tgname, 'cellshift_replica_')
				OR tgisinternal AND coalesce(pg_partition_root(tgconstrrelid), tgconstrrelid) = CASE tgrelid WHEN member THEN parent ELSE child END)) AS triggers
	WHERE (SELECT relkind FROM pg_class WHERE oid = member) = 'r'
		AND NOT EXISTS (SELECT FROM cellshift.checked_foreign_key c WHERE (c.relation, c.link, c.version) = (member, description, triggers.version))`
	// hasReplicaWriterSQL is true while a transaction is open that has counted a write in replica role: setval keeps its lock until then.
	hasReplicaWriterSQL = `SELECT EXISTS (SELECT FROM pg_locks WHERE relation = to_regclass('cellshift.replica_write_count')
		AND database = (SELECT oid FROM pg_database WHERE datname = current_database()))`
)

var errViolated = errors.New("a row violates the foreign key")

// uncheckedRelation is a row of uncheckedRelationsSQL.
type uncheckedRelation struct {
	ReferenceIndex      int
	OID                 uint32
	Name, Link, Version string
	// IsRecordable is false if a row can violate the foreign key after the search without a change of Version.
	IsRecordable bool
	RowCount     int64
}

func hasForeignKey(reference *tenancy.Reference) bool {
	return reference.Link.Enforced || reference.IsValidated()
}

// listUncheckedRelations ignores the references without a validated foreign key.
func (search OrphanSearch) listUncheckedRelations(ctx context.Context, references []*tenancy.Reference) (relations []uncheckedRelation, err error) {
	if !slices.ContainsFunc(references, hasForeignKey) {
		return nil, nil
	}
	childOIDs, parentOIDs, names := make([]uint32, len(references)), make([]uint32, len(references)), make([]string, len(references))
	for index, reference := range references {
		if hasForeignKey(reference) {
			childOIDs[index], parentOIDs[index], names[index] = reference.Child.OID, reference.Parent.OID, fmt.Sprint(reference.Link.Column.Name, " ", reference.Parent.OID)
		}
	}
	if err := search.Cell.Pool.Use(ctx, func(conn *pgx.Conn) (err error) {
		rows, _ := conn.Query(ctx, uncheckedRelationsSQL, childOIDs, parentOIDs, names)
		if relations, err = pgx.CollectRows(rows, pgx.RowToStructByPos[uncheckedRelation]); err != nil || len(relations) == 0 {
			return err
		}
		var hasWriter bool
		err = conn.QueryRow(ctx, hasReplicaWriterSQL).Scan(&hasWriter)
		for index := range relations {
			relations[index].IsRecordable = relations[index].IsRecordable && !hasWriter
		}
		return err
	}); err != nil {
		return nil, fmt.Errorf("list the unchecked foreign keys: %w", err)
	}
	return relations, nil
}

// SelectUnproven omits the references whose foreign key is known to hold. It reads no row of the application, and writes nothing.
func (search OrphanSearch) SelectUnproven(ctx context.Context, references []*tenancy.Reference) (unproven []*tenancy.Reference, err error) {
	relations, err := search.listUncheckedRelations(ctx, references)
	for index, reference := range references {
		if !hasForeignKey(reference) || slices.ContainsFunc(relations, func(relation uncheckedRelation) bool { return relation.ReferenceIndex == index }) {
			unproven = append(unproven, reference)
		}
	}
	return unproven, err
}

// ProveForeignKeys reads the children of references that have no current record, and records the tables and partitions in which each has its parent.
// A validated foreign key does not prove that, since a write in replica role or with disabled triggers skips it. It returns the references
// whose foreign key is absent or violated.
func (search OrphanSearch) ProveForeignKeys(ctx context.Context, references []*tenancy.Reference) (unproven []*tenancy.Reference, err error) {
	relations, err := search.listUncheckedRelations(ctx, references)
	if err != nil {
		return nil, err
	}
	isViolated, tasks := make([]atomic.Bool, len(references)), []task{}
	slices.SortStableFunc(relations, func(left, right uncheckedRelation) int { return cmp.Compare(right.RowCount, left.RowCount) })
	for _, relation := range relations {
		tasks = append(tasks, func(ctx context.Context) error {
			if isViolated[relation.ReferenceIndex].Load() {
				return nil
			}
			err := search.proveRelation(ctx, references[relation.ReferenceIndex], relation)
			if errors.Is(err, errViolated) {
				isViolated[relation.ReferenceIndex].Store(true)
			} else if err != nil {
				return fmt.Errorf("check the foreign key of %s: %w", relation.Name, err)
			}
			return nil
		})
	}
	if err := runTasks(ctx, transfer.PriorityNormal, tasks); err != nil {
		return nil, err
	}
	for index, reference := range references {
		if !hasForeignKey(reference) || isViolated[index].Load() {
			unproven = append(unproven, reference)
		}
	}
	return unproven, nil
}

// proveRelation returns errViolated, or records that every child in relation has its parent.
func (search OrphanSearch) proveRelation(ctx context.Context, reference *tenancy.Reference, relation uncheckedRelation) error {
	children := childRows{link: reference.Link, relation: "ONLY " + relation.Name, condition: "true", rowCount: relation.RowCount}
	err := search.visitRanges(ctx, children, func(condition string, _ bool) error {
		rows, err := search.runQuery(ctx, reference.Link.FormatViolationQuery(children.relation, alias, condition))
		if len(rows) > 0 {
			return errViolated
		}
		return err
	})
	if err != nil || !relation.IsRecordable {
		return err
	}
	return search.writeRecord(ctx, fmt.Sprintf("INSERT INTO cellshift.checked_foreign_key VALUES (%d, %s, %s) ON CONFLICT (relation, link) DO UPDATE SET version = excluded.version",
		relation.OID, pg.QuoteLiteral(relation.Link), pg.QuoteLiteral(relation.Version)))
}

// CheckEnforcedLinks establishes what the fence and the transfers assume of an enforced link: that every child has its parent.
// Otherwise it makes the cell distrust its foreign keys, and returns a violated reference. It reads nothing on a cell that already distrusts them.
func (search OrphanSearch) CheckEnforcedLinks(ctx context.Context) (*tenancy.Reference, error) {
	references := search.listLinks(func(link *tenancy.ParentLink) bool { return link.Enforced })
	if len(references) == 0 {
		return nil, nil
	}
	results, err := search.Cell.runScript(ctx, "", []string{"SELECT 1 WHERE cellshift.has_replica_writes()"})
	if err != nil || len(results[0]) > 0 {
		return nil, err
	}
	violated, err := search.ProveForeignKeys(ctx, references)
	if len(violated) == 0 {
		return nil, err
	}
	return violated[0], search.writeRecord(ctx, "SELECT cellshift.record_replica_write()")
}

// writeRecord commits asynchronously: after a crash, the next job repeats a search whose result is lost.
func (search OrphanSearch) writeRecord(ctx context.Context, statement string) error {
	if err := search.Cell.Pool.Use(ctx, func(conn *pgx.Conn) error {
		return conn.PgConn().Exec(ctx, "SET TRANSACTION READ WRITE; SET LOCAL synchronous_commit = off; "+statement).Close()
	}); err != nil {
		return fmt.Errorf("record the check of a foreign key: %w", err)
	}
	return nil
}
