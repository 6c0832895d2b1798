// Package plaincopy copies a tenant of the workload with parallel binary COPY, which is the limit for any move.
package plaincopy

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"slices"
	"strconv"

	"github.com/jackc/pgx/v5"
	"golang.org/x/sync/errgroup"

	"github.com/cellshift/cellshift/internal/domain"
	"github.com/cellshift/cellshift/internal/local/history"
	"github.com/cellshift/cellshift/internal/local/workload"
	"github.com/cellshift/cellshift/internal/pg"
)

const copyChunkRowCount = 50_000

// Copier needs a superuser's DSNs.
type Copier struct {
	Dataset        *workload.Dataset
	Source, Target domain.DSN
}

// GetRowFilter returns the condition that selects the tenant's rows in a dataset with the option NativeReplication.
func GetRowFilter(tableName string, tenant history.TenantID) string {
	if tableName == "organizations" {
		return "id = " + tenant.String()
	}
	return "organization_id = " + tenant.String()
}

// copyChunk is a part of a tenant's rows in one table.
type copyChunk struct{ tableName, condition string }

// CopyTenant copies the tenant's rows as of the exported snapshot, or the current rows if it is "".
func (copier Copier) CopyTenant(ctx context.Context, tenant history.TenantID, streamCount int, snapshot string) error {
	chunks, err := copier.planChunks(ctx, tenant)
	if err != nil {
		return err
	}
	queue := make(chan copyChunk, len(chunks))
	for _, chunk := range chunks {
		queue <- chunk
	}
	close(queue)
	group, streamContext := errgroup.WithContext(ctx)
	for range streamCount {
		group.Go(func() error { return copier.runCopyStream(streamContext, queue, snapshot) })
	}
	if err := group.Wait(); err != nil {
		return err
	}
	conn, err := pgx.Connect(ctx, string(copier.Target))
	if err != nil {
		return err
	}
	defer pg.Close(conn)
	_, err = conn.Exec(ctx, FlushSQL)
	return err
}

// FlushSQL commits synchronously, which makes the earlier asynchronous commits durable.
const FlushSQL = "SELECT pg_logical_emit_message(true, 'flush', '')"

// planChunks splits the large tables by primary key. It alternates between the tables,
// so that concurrent streams rarely insert into the same index.
func (copier Copier) planChunks(ctx context.Context, tenant history.TenantID) ([]copyChunk, error) {
	conn, err := pgx.Connect(ctx, string(copier.Source))
	if err != nil {
		return nil, err
	}
	defer pg.Close(conn)
	var chunks []copyChunk
	progress := map[copyChunk]float64{}
	for index, name := range copier.Dataset.GetTableNames() {
		chunkCount := int64(copier.Dataset.GetSeededRowCount(history.TableIndex(index), tenant))/copyChunkRowCount + 1
		var lowest, highest int64
		formatKey := func(key int64) string { return strconv.FormatInt(key, 10) }
		if copier.Dataset.HasUUIDKey(history.TableIndex(index)) {
			highest, formatKey = math.MaxUint32, func(prefix int64) string { return fmt.Sprintf("'%08x-0000-0000-0000-000000000000'", prefix) }
		} else if chunkCount > 1 {
			// The seeded IDs are contiguous. The first and the last chunk have no outer bound.
			sql := fmt.Sprintf("SELECT min(id), min(id) + (SELECT reltuples::bigint FROM pg_class WHERE oid = '%s'::regclass) FROM %[1]s", name)
			if err := conn.QueryRow(ctx, sql).Scan(&lowest, &highest); err != nil {
				return nil, err
			}
		}
		for position := range chunkCount {
			chunk := copyChunk{name, copier.Dataset.GetRowFilter(history.TableIndex(index), tenant)}
			if position > 0 {
				chunk.condition += " AND id >= " + formatKey(lowest+(highest-lowest)*position/chunkCount)
			}
			if position < chunkCount-1 {
				chunk.condition += " AND id < " + formatKey(lowest+(highest-lowest)*(position+1)/chunkCount)
			}
			chunks, progress[chunk] = append(chunks, chunk), (float64(position)+rand.Float64())/float64(chunkCount)
		}
	}
	slices.SortFunc(chunks, func(a, b copyChunk) int { return cmp.Compare(progress[a], progress[b]) })
	return chunks, nil
}

func (copier Copier) runCopyStream(ctx context.Context, queue <-chan copyChunk, snapshot string) error {
	source, err := pgx.Connect(ctx, string(copier.Source))
	if err != nil {
		return err
	}
	defer pg.Close(source)
	target, err := pgx.Connect(ctx, string(copier.Target))
	if err != nil {
		return err
	}
	defer pg.Close(target)
	sourceSetup := "SET max_parallel_workers_per_gather = 0; SET jit = off"
	if snapshot != "" {
		sourceSetup = "BEGIN ISOLATION LEVEL REPEATABLE READ; SET TRANSACTION SNAPSHOT " + pg.QuoteLiteral(snapshot) + "; " + sourceSetup
	}
	_, sourceError := source.Exec(ctx, sourceSetup)
	_, targetError := target.Exec(ctx, "SET session_replication_role = replica; SET synchronous_commit = off")
	if err := errors.Join(sourceError, targetError); err != nil {
		return err
	}
	for chunk := range queue {
		if err := transferChunk(ctx, source, target, chunk); err != nil {
			return fmt.Errorf("copy %s where %s: %w", chunk.tableName, chunk.condition, err)
		}
	}
	return nil
}

func transferChunk(ctx context.Context, source, target *pgx.Conn, chunk copyChunk) error {
	reader, writer := io.Pipe()
	var reading errgroup.Group
	reading.Go(func() error {
		buffer := bufio.NewWriterSize(writer, 256<<10)
		_, err := source.PgConn().CopyTo(ctx, buffer, fmt.Sprintf("COPY (SELECT * FROM %s WHERE %s) TO STDOUT (FORMAT binary)", chunk.tableName, chunk.condition))
		err = errors.Join(err, buffer.Flush())
		writer.CloseWithError(err)
		return err
	})
	_, err := target.PgConn().CopyFrom(ctx, reader, fmt.Sprintf("COPY %s FROM STDIN (FORMAT binary)", chunk.tableName))
	reader.CloseWithError(err)
	return errors.Join(err, reading.Wait())
}
