package main

import (
	"bufio"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/jackc/pglogrepl"
	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgproto3"
	"golang.org/x/sync/errgroup"

	"github.com/cellshift/cellshift/internal/data/transfer"
	"github.com/cellshift/cellshift/internal/pg"
)

const (
	movingOrganization = 1
	endMarker          = "end of backlog"
)

// imageCapture applies the row images of pgoutput, for the tables of itemTableSQL only. The
// tenant's column is part of the replica identity, so that a delete names its owner.
// See journal/capture.md for what a general implementation would add.
type imageCapture struct {
	// hasRowFilter discards the neighbours' rows in the walsender instead of the client.
	hasRowFilter bool
}

// rowImage is the net effect of the backlog on one row.
type rowImage struct {
	// existed and exists say whether the row is there before and after the backlog.
	existed, exists bool
	counter         int64
	title           string
	// body is nil if it is a TOAST value that no change has touched.
	body *string
}

type tableImages map[int64]*rowImage

func (capture imageCapture) startCapture(ctx context.Context, source *endpoint) error {
	filter, statements := "", []string{"CREATE PUBLICATION images"}
	if capture.hasRowFilter {
		filter = fmt.Sprintf("WHERE (organization_id = %d)", movingOrganization)
	}
	for number := range itemTableCount {
		statements = append(statements, fmt.Sprintf("ALTER TABLE items_%[1]d REPLICA IDENTITY USING INDEX items_%[1]d_identity; ALTER PUBLICATION images ADD TABLE items_%[1]d %s", number, filter))
	}
	return executeSQL(ctx, source.conn, append(statements, "SELECT pg_create_logical_replication_slot('images', 'pgoutput')")...)
}

// pausingReader sleeps after a short read, as the product's reader does.
type pausingReader struct {
	source   io.Reader
	wasShort bool
}

func (reader *pausingReader) Read(buffer []byte) (int, error) {
	if reader.wasShort {
		time.Sleep(time.Millisecond)
	}
	count, err := reader.source.Read(buffer)
	reader.wasShort = count < 4096
	return count, err
}

func (imageCapture) applyBacklog(ctx context.Context, source *endpoint, applier *transfer.Applier) (result catchUp, err error) {
	start := time.Now()
	config, err := pg.ParseConfig(source.getDSN())
	if err != nil {
		return result, err
	}
	config.RuntimeParams["replication"] = "database"
	config.BuildFrontend = func(input io.Reader, output io.Writer) *pgproto3.Frontend {
		return pgproto3.NewFrontend(bufio.NewReaderSize(&pausingReader{source: input}, 256<<10), output)
	}
	stream, err := pgconn.ConnectConfig(ctx, &config.Config)
	if err != nil {
		return result, err
	}
	defer func() { _ = stream.Conn().Close() }()
	err = errors.Join(executeSQL(ctx, source.conn, "SELECT pg_logical_emit_message(true, '"+endMarker+"', '')"),
		pglogrepl.StartReplication(ctx, stream, "images", 0, pglogrepl.StartReplicationOptions{
			PluginArgs: []string{"proto_version '1'", "messages 'true'", "binary 'true'", "publication_names 'images'"},
		}))
	if err != nil {
		return result, err
	}
	tables, err := readImages(stream.Frontend())
	if err != nil {
		return result, err
	}
	result.decodeSeconds = getSecondsSince(start)
	var group errgroup.Group
	for name, images := range tables {
		var ids []int64
		for id := range images {
			ids = append(ids, id)
		}
		slices.Sort(ids)
		result.rowCount += len(ids)
		for part := range slices.Chunk(ids, len(ids)*len(tables)/streamCount+1) {
			group.Go(func() error {
				return applier.UseTarget(ctx, func(conn *pgx.Conn) error { return applyImages(ctx, conn, name, images, part) })
			})
		}
	}
	if err := group.Wait(); err != nil {
		return result, err
	}
	result.applySeconds = getSecondsSince(start) - result.decodeSeconds
	result.walsenderSeconds, err = source.getWalsenderSeconds(ctx)
	return result, err
}

// readImages coalesces the tenant's changes up to the marker, by table name.
func readImages(frontend *pgproto3.Frontend) (map[string]tableImages, error) {
	byName, byOID := map[string]tableImages{}, map[uint32]tableImages{}
	for {
		received, err := frontend.Receive()
		if err != nil {
			return nil, err
		}
		if failure, isFailure := received.(*pgproto3.ErrorResponse); isFailure {
			return nil, pgconn.ErrorResponseToPgError(failure)
		}
		data, isData := received.(*pgproto3.CopyData)
		if !isData || data.Data[0] != pglogrepl.XLogDataByteID {
			continue
		}
		record, err := pglogrepl.ParseXLogData(data.Data[1:])
		if err != nil {
			return nil, err
		}
		decoded, err := pglogrepl.Parse(record.WALData)
		if err != nil {
			return nil, err
		}
		switch message := decoded.(type) {
		case *pglogrepl.RelationMessage:
			if byOID[message.RelationID] == nil {
				byOID[message.RelationID] = tableImages{}
				byName[message.RelationName] = byOID[message.RelationID]
			}
		case *pglogrepl.InsertMessage:
			byOID[message.RelationID].addChange(message.Tuple, false, true)
		case *pglogrepl.UpdateMessage:
			if message.OldTuple != nil {
				return nil, errors.New("the prototype does not handle an update of the replica identity")
			}
			byOID[message.RelationID].addChange(message.NewTuple, true, true)
		case *pglogrepl.DeleteMessage:
			byOID[message.RelationID].addChange(message.OldTuple, true, false)
		case *pglogrepl.LogicalDecodingMessage:
			if message.Prefix == endMarker {
				return byName, nil
			}
		}
	}
}

func (images tableImages) addChange(tuple *pglogrepl.TupleData, existed, exists bool) {
	getInteger := func(index int) int64 { return int64(binary.BigEndian.Uint64(tuple.Columns[index].Data)) }
	if getInteger(1) != movingOrganization {
		return
	}
	image := images[getInteger(0)]
	if image == nil {
		image = &rowImage{existed: existed}
		images[getInteger(0)] = image
	}
	image.exists = exists
	if !exists {
		return
	}
	image.counter, image.title = getInteger(2), string(tuple.Columns[3].Data)
	if body := tuple.Columns[4]; body.DataType != pglogrepl.TupleDataTypeToast {
		image.body = new(string(body.Data))
	}
}

// imageColumns holds the parameters of one set-based statement.
type imageColumns struct {
	ids, counters []int64
	titles        []string
	bodies        []*string
}

// applyImages runs one DELETE, one UPDATE and one INSERT, in one round trip. The UPDATE
// keeps an untouched TOAST value in place.
func applyImages(ctx context.Context, conn *pgx.Conn, table string, images tableImages, ids []int64) error {
	var deleted, updated, inserted imageColumns
	for _, id := range ids {
		image, columns := images[id], &inserted
		switch {
		case image.existed && image.exists:
			columns = &updated
		case image.existed:
			columns = &deleted
		case !image.exists:
			continue
		}
		*columns = imageColumns{append(columns.ids, id), append(columns.counters, image.counter), append(columns.titles, image.title), append(columns.bodies, image.body)}
	}
	const rowsSQL = "unnest($2::bigint[], $3::bigint[], $4::text[], $5::text[]) image(id, counter, title, body)"
	var batch pgx.Batch
	table = "public." + table
	batch.Queue("DELETE FROM "+table+" WHERE organization_id = $1 AND id = ANY ($2)", movingOrganization, deleted.ids)
	batch.Queue("UPDATE "+table+" t SET counter = image.counter, title = image.title, body = coalesce(image.body, t.body) FROM "+rowsSQL+
		" WHERE t.organization_id = $1 AND t.id = image.id", movingOrganization, updated.ids, updated.counters, updated.titles, updated.bodies)
	batch.Queue("INSERT INTO "+table+" SELECT id, $1, counter, title, body FROM "+rowsSQL, movingOrganization, inserted.ids, inserted.counters, inserted.titles, inserted.bodies)
	return conn.SendBatch(ctx, &batch).Close()
}
