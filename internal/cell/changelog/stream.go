package changelog

import (
	"bufio"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"
	"sync/atomic"
	"time"

	"github.com/jackc/pglogrepl"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgproto3"

	"github.com/cellshift/cellshift/internal/cell/fence"
	"github.com/cellshift/cellshift/internal/domain"
	"github.com/cellshift/cellshift/internal/pg"
)

// stream is a replication connection. Unlike a PgConn, it can send feedback from one
// goroutine while another receives, so a blocked consumer never times out the walsender.
type stream struct {
	conn     net.Conn
	frontend *pgproto3.Frontend
	// readCount is incremented before and after each read of the socket, so it is odd while the stream waits for the server.
	readCount *atomic.Int64
}

// batchingReader pauses after a short read. A walsender that has to wake its client for
// every message spends most of its time in send().
type batchingReader struct {
	source    io.Reader
	isUrgent  func() bool
	wasShort  bool
	readCount *atomic.Int64
}

func (reader *batchingReader) Read(buffer []byte) (int, error) {
	if reader.wasShort && !reader.isUrgent() {
		time.Sleep(time.Millisecond)
	}
	reader.readCount.Add(1)
	count, err := reader.source.Read(buffer)
	reader.readCount.Add(1)
	reader.wasShort = count < 4096
	return count, err
}

// batchingConn lies below TLS, whose reads return one message each even if the socket has more.
type batchingConn struct {
	net.Conn
	input io.Reader
}

func (conn batchingConn) Read(buffer []byte) (int, error) { return conn.input.Read(buffer) }

// limitDecodingMemorySQL bounds the part of a large transaction that the server sends at once, and behind which a marker can wait.
const limitDecodingMemorySQL = `SELECT set_config('logical_decoding_work_mem', least(pg_size_bytes(current_setting('logical_decoding_work_mem')), 8 << 20)::text || 'B', false)`

func startStream(ctx context.Context, dsn domain.DSN, access pg.SlotAccess, slotName string, isUrgent func() bool) (*stream, error) {
	config, err := pg.ParseConfig(dsn)
	if err != nil {
		return nil, err
	}
	config.RuntimeParams["replication"] = "database"
	dialSocket := config.DialFunc
	var readCount *atomic.Int64 // It belongs to the last socket.
	config.DialFunc = func(ctx context.Context, network, address string) (net.Conn, error) {
		socket, err := dialSocket(ctx, network, address)
		if err != nil {
			return nil, err
		}
		readCount = &atomic.Int64{}
		return batchingConn{socket, bufio.NewReaderSize(&batchingReader{source: socket, isUrgent: isUrgent, readCount: readCount}, 256<<10)}, nil
	}
	conn, err := access.OpenSession(ctx, &config.Config)
	if err != nil {
		return nil, fmt.Errorf("open replication connection: %w", err)
	}
	err = conn.Exec(ctx, limitDecodingMemorySQL).Close()
	if err == nil {
		err = pglogrepl.StartReplication(ctx, conn, slotName, 0, pglogrepl.StartReplicationOptions{
			PluginArgs: []string{"proto_version '2'", "streaming 'true'", "messages 'true'", "publication_names '" + fence.Publication + "'"},
		})
	}
	if err != nil {
		return nil, errors.Join(fmt.Errorf("start replication: %w", err), conn.Conn().Close())
	}
	return &stream{conn: conn.Conn(), frontend: conn.Frontend(), readCount: readCount}, nil
}

// receiveMessage returns the next pgoutput message, or nil and the position of a keepalive.
// The message is valid until the next call. isInSegment is true between the start and the stop of a streamed part of a transaction.
func (stream *stream) receiveMessage(isInSegment bool) (pglogrepl.Message, pglogrepl.LSN, error) {
	for {
		received, err := stream.frontend.Receive()
		if err != nil {
			return nil, 0, err
		}
		switch message := received.(type) {
		case *pgproto3.ErrorResponse:
			return nil, 0, pgconn.ErrorResponseToPgError(message)
		case *pgproto3.CopyDone, *pgproto3.CommandComplete:
			return nil, 0, io.EOF
		case *pgproto3.CopyData:
			if message.Data[0] == pglogrepl.PrimaryKeepaliveMessageByteID {
				keepalive, err := pglogrepl.ParsePrimaryKeepaliveMessage(message.Data[1:])
				return nil, keepalive.ServerWALEnd, err
			}
			data, err := pglogrepl.ParseXLogData(message.Data[1:])
			if err != nil {
				return nil, 0, err
			}
			decoded, err := pglogrepl.ParseV2(data.WALData, isInSegment)
			return decoded, 0, err
		}
	}
}

// acknowledgePosition releases the log before position. Zero only keeps the connection alive.
func (stream *stream) acknowledgePosition(position pglogrepl.LSN, requestsReply bool) error {
	update := []byte{pglogrepl.StandbyStatusUpdateByteID}
	for range 3 { // written, flushed, applied
		update = binary.BigEndian.AppendUint64(update, uint64(position))
	}
	update = append(update, make([]byte, 9)...) // client time, reply request
	if requestsReply {
		update[len(update)-1] = 1
	}
	encoded, err := (&pgproto3.CopyData{Data: update}).Encode(nil)
	if err != nil {
		return err
	}
	_, err = stream.conn.Write(encoded)
	return err
}
