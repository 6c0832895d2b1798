package main

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"

	"github.com/jackc/pgx/v5"
	"golang.org/x/sync/errgroup"

	"github.com/cellshift/cellshift/internal/local"
	"github.com/cellshift/cellshift/internal/local/history"
	"github.com/cellshift/cellshift/internal/local/workload"
	"github.com/cellshift/cellshift/internal/pg"
)

const copyChunkRowCount = 50_000

var errNoReplication = errors.New("a copy method supports only scenarios that consist of one move for each tenant")

// copyMethod is the limit for any move: parallel binary COPY of a tenant that does not write.
type copyMethod struct {
	run         *run
	streamCount int
}

func (*copyMethod) configure(options *local.Options) error {
	options.Controllers, options.Movers, options.Routers = 1, 0, 0 // A cluster needs one controller.
	return nil
}

func (method *copyMethod) getClients() workload.Clients {
	return workload.Clients{Access: workload.AccessUnguarded, DSNs: method.run.getAppDSNs()}
}

func (method *copyMethod) move(ctx context.Context, tenant history.TenantID) error {
	return method.run.copyTenant(ctx, tenant, method.streamCount, "")
}

func (*copyMethod) install(context.Context) error                           { return nil }
func (*copyMethod) replicate(context.Context, history.TenantID) error       { return errNoReplication }
func (*copyMethod) cutOver(context.Context, history.TenantID) error         { return errNoReplication }
func (*copyMethod) revert(context.Context, history.TenantID) error          { return errNoReplication }
func (*copyMethod) setPaused(context.Context, history.TenantID, bool) error { return errNoReplication }
func (*copyMethod) addFigures(context.Context) error                        { return nil }
func (*copyMethod) close()                                                  {}

// copyChunk is a part of a tenant's rows in one table.
type copyChunk struct{ tableName, condition string }

// copyTenant copies the tenant's rows as of the exported snapshot, or the current rows if it is "".
func (run *run) copyTenant(ctx context.Context, tenant history.TenantID, streamCount int, snapshot string) error {
	chunks, err := run.planChunks(ctx, tenant)
	if err != nil {
		return err
	}
	queue := make(chan copyChunk, len(chunks))
	for _, chunk := range chunks {
		queue <- chunk
	}
	close(queue)
	group, ctx := errgroup.WithContext(ctx)
	for range streamCount {
		group.Go(func() error { return run.runCopyStream(ctx, queue, snapshot) })
	}
	if err := group.Wait(); err != nil {
		return err
	}
	return run.executeSQL(context.WithoutCancel(ctx), targetCell, flushSQL)
}

// flushSQL commits synchronously, which makes the earlier asynchronous commits durable.
const flushSQL = "SELECT pg_logical_emit_message(true, 'flush', '')"

// planChunks splits the large tables by primary key. It alternates between the tables,
// so that concurrent streams rarely insert into the same index.
func (run *run) planChunks(ctx context.Context, tenant history.TenantID) ([]copyChunk, error) {
	conn, err := run.connectCell(ctx, sourceCell)
	if err != nil {
		return nil, err
	}
	defer pg.Close(conn)
	var chunks []copyChunk
	progress := map[copyChunk]float64{}
	for index, name := range run.dataset.GetTableNames() {
		chunkCount := int64(run.dataset.GetSeededRowCount(history.TableIndex(index), tenant))/copyChunkRowCount + 1
		var lowest, highest int64
		if chunkCount > 1 {
			// The seeded IDs are contiguous. The first and the last chunk have no outer bound.
			sql := fmt.Sprintf("SELECT min(id), min(id) + (SELECT reltuples::bigint FROM pg_class WHERE oid = '%s'::regclass) FROM %[1]s", name)
			if err := conn.QueryRow(ctx, sql).Scan(&lowest, &highest); err != nil {
				return nil, err
			}
		}
		for position := range chunkCount {
			chunk := copyChunk{name, getRowFilter(name, tenant)}
			if position > 0 {
				chunk.condition += fmt.Sprintf(" AND id >= %d", lowest+(highest-lowest)*position/chunkCount)
			}
			if position < chunkCount-1 {
				chunk.condition += fmt.Sprintf(" AND id < %d", lowest+(highest-lowest)*(position+1)/chunkCount)
			}
			chunks, progress[chunk] = append(chunks, chunk), (float64(position)+rand.Float64())/float64(chunkCount)
		}
	}
	slices.SortFunc(chunks, func(a, b copyChunk) int { return cmp.Compare(progress[a], progress[b]) })
	return chunks, nil
}

func (run *run) runCopyStream(ctx context.Context, queue <-chan copyChunk, snapshot string) error {
	source, err := run.connectCell(ctx, sourceCell)
	if err != nil {
		return err
	}
	defer pg.Close(source)
	target, err := run.connectCell(ctx, targetCell)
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
