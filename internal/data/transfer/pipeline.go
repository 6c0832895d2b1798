package transfer

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/maphash"
	"sync/atomic"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgproto3"

	"github.com/cellshift/cellshift/internal/pg"
	"github.com/cellshift/cellshift/internal/util/errgroup"
)

const (
	forwardBufferBytes = 64 << 10
	binaryHeaderBytes  = 19
)

var (
	binarySignature = []byte("PGCOPY\n\xff\r\n\x00")
	binaryTrailer   = []byte{0xff, 0xff}
	digestSeed      = maphash.MakeSeed()
)

// digest summarizes the rows of one COPY, in any order.
type digest struct {
	rowCount, byteCount int64
	hashSum             uint64
}

// copyOutput is what one COPY TO STDOUT, and the queries that follow it, returned.
type copyOutput struct {
	digest
	// results has the first column of each query's rows.
	results [][]string
	// hasEvictedRows is true if the target has deleted rows of the tenant that conflicted with these.
	hasEvictedRows bool
}

// scriptReader collects the responses to one multi-statement query.
type scriptReader struct {
	outputs  []copyOutput
	isBinary bool
	hashRows bool
	// rowHash has the fragments of the current row, and isRowContinued is true if another follows.
	rowHash        maphash.Hash
	isRowContinued bool
}

// readResponses consumes messages up to ReadyForQuery, passes COPY messages to forward, and
// returns the server's error.
func (script *scriptReader) readResponses(conn *pgconn.PgConn, forward func(pgproto3.BackendMessage) error) error {
	var serverError error
	for {
		// The caller cancels by closing the socket, which costs nothing per message.
		received, err := conn.ReceiveMessage(context.Background())
		if err != nil {
			return err
		}
		switch message := received.(type) {
		case *pgproto3.CopyData:
			script.addRow(message.Data)
			err = forward(message)
		case *pgproto3.CopyDone:
			err = forward(message)
		case *pgproto3.CopyOutResponse:
			script.outputs = append(script.outputs, copyOutput{})
			script.isBinary = message.OverallFormat == 1
		case *pgproto3.RowDescription:
			if output := script.getLastOutput(); output != nil {
				output.results = append(output.results, nil)
			}
		case *pgproto3.DataRow:
			if output := script.getLastOutput(); output != nil {
				last := &output.results[len(output.results)-1]
				*last = append(*last, string(message.Values[0]))
			}
		case *pgproto3.ErrorResponse:
			serverError = pgconn.ErrorResponseToPgError(message)
		case *pgproto3.ReadyForQuery:
			return serverError
		}
		if err != nil {
			return err
		}
	}
}

func (script *scriptReader) getLastOutput() *copyOutput {
	if len(script.outputs) == 0 {
		return nil
	}
	return &script.outputs[len(script.outputs)-1]
}

// addRow accounts for one CopyData message. The server sends one per row, and the pool's connection divides a large one.
func (script *scriptReader) addRow(row []byte) {
	output, isFirst, isLast := script.getLastOutput(), !script.isRowContinued, len(row) != pg.CopyFragmentBytes
	script.isRowContinued = !isLast
	if script.isBinary && isFirst {
		if output.rowCount == 0 && bytes.HasPrefix(row, binarySignature) {
			row = row[binaryHeaderBytes:]
		}
		if bytes.Equal(row, binaryTrailer) {
			return
		}
	}
	output.byteCount += int64(len(row))
	if isLast {
		output.rowCount++
	}
	if !script.hashRows {
		return
	}
	if isFirst {
		script.rowHash.SetSeed(digestSeed)
	}
	_, _ = script.rowHash.Write(row) // It never fails.
	if isLast {
		output.hashSum += script.rowHash.Sum64()
	}
}

// forwarder merges the source's rows into large CopyData messages for the target.
type forwarder struct {
	target *pgconn.PgConn
	pace   func(byteCount int) error
	buffer []byte
	// messageStart is the offset of the unfinished CopyData message, or -1.
	messageStart int
	hasFailed    atomic.Bool
}

var errTargetFailed = errors.New("the target ended the COPY")

func (forwarder *forwarder) forwardMessage(message pgproto3.BackendMessage) (err error) {
	if data, isData := message.(*pgproto3.CopyData); isData {
		if forwarder.messageStart < 0 {
			forwarder.messageStart = len(forwarder.buffer)
			forwarder.buffer = append(forwarder.buffer, 'd', 0, 0, 0, 0)
		}
		forwarder.buffer = append(forwarder.buffer, data.Data...)
	} else {
		forwarder.finishMessage()
		forwarder.buffer, err = message.Encode(forwarder.buffer)
	}
	if err != nil || len(forwarder.buffer) < forwardBufferBytes {
		return err
	}
	return forwarder.flushBuffer()
}

func (forwarder *forwarder) finishMessage() {
	if start := forwarder.messageStart; start >= 0 {
		binary.BigEndian.PutUint32(forwarder.buffer[start+1:], uint32(len(forwarder.buffer)-start-1)) // A row is below 1 GiB.
		forwarder.messageStart = -1
	}
}

func (forwarder *forwarder) flushBuffer() error {
	if forwarder.hasFailed.Load() {
		return errTargetFailed
	}
	forwarder.finishMessage()
	if forwarder.pace != nil {
		if err := forwarder.pace(len(forwarder.buffer)); err != nil {
			return err
		}
	}
	_, err := forwarder.target.Conn().Write(forwarder.buffer)
	forwarder.buffer = forwarder.buffer[:0]
	return err
}

// pipeline runs a script on each cell at once, and feeds the n-th COPY TO STDOUT of the
// source script into the n-th COPY FROM STDIN of the target script. Nothing waits for a
// response, so any number of tables takes one round trip per cell.
type pipeline struct {
	sourceScript, targetScript string
	hashRows                   bool
	pace                       func(byteCount int) error
	// filter is not nil if the source's script has one COPY, of a page range.
	filter *rowFilter
	// spilled is not nil if that item has the rows instead, and the source's script is empty.
	spilled *item
	// getNextScript, if not nil, returns a further script for the target, or "". It is sent with the last rows, and the caller reads its results.
	getNextScript func(sent []copyOutput) string
}

// run returns the output of each script. After an error both connections are closed.
func (pipeline pipeline) run(ctx context.Context, source, target *pgconn.PgConn) (sent, received []copyOutput, err error) {
	closeSockets := func() { _, _ = source.Conn().Close(), target.Conn().Close() }
	stopWatching := context.AfterFunc(ctx, closeSockets)
	sourceReader, targetReader := &scriptReader{hashRows: pipeline.hashRows}, &scriptReader{hashRows: pipeline.hashRows}
	rows := &forwarder{target: target, pace: pipeline.pace, messageStart: -1}

	targetResult := make(chan error, 1)
	go func() {
		err := errgroup.RunRecovering(func() error {
			return targetReader.readResponses(target, func(pgproto3.BackendMessage) error { return nil })
		})
		rows.hasFailed.Store(err != nil)
		targetResult <- err
	}()
	sourceErr := errors.Join(sendQuery(source, pipeline.sourceScript), sendQuery(target, pipeline.targetScript))
	if sourceErr == nil {
		sourceErr = pipeline.readSource(source, sourceReader, rows.forwardMessage)
	}
	if sourceErr == nil && pipeline.getNextScript != nil {
		if script := pipeline.getNextScript(sourceReader.outputs); script != "" {
			rows.buffer, sourceErr = (&pgproto3.Query{String: script}).Encode(rows.buffer)
		}
	}
	if sourceErr == nil {
		sourceErr = rows.flushBuffer()
	}
	isSourceAtFault := sourceErr != nil && !rows.hasFailed.Load()
	if isSourceAtFault {
		closeSockets() // The target would wait for the rest of its data.
	}
	targetErr := <-targetResult

	switch {
	case !stopWatching():
		err = context.Cause(ctx)
	case isSourceAtFault:
		err = &SourceError{cause: sourceErr}
	case targetErr != nil:
		err = fmt.Errorf("write to target: %w", targetErr)
	default:
		return sourceReader.outputs, targetReader.outputs, nil
	}
	closeSockets()
	_, _ = source.Close(ctx), target.Close(ctx) // This marks them for the pools to discard.
	return nil, nil, err
}

func (pipeline pipeline) readSource(source *pgconn.PgConn, reader *scriptReader, forward func(pgproto3.BackendMessage) error) error {
	if pipeline.spilled != nil {
		output, err := pipeline.spilled.forwardRows(forward)
		reader.outputs = []copyOutput{output}
		if err != nil {
			return err
		}
	}
	filter := pipeline.filter
	if filter == nil {
		return reader.readResponses(source, forward)
	}
	filter.forward = forward
	if err := reader.readResponses(source, filter.forwardMessage); err != nil {
		return err
	}
	output := &reader.outputs[0]
	output.rowCount, output.byteCount = filter.volume.RowCount, filter.volume.ByteCount
	_, err := output.takeReferences(filter.item.keyRange.Pages.Heap)
	return err
}

func sendQuery(conn *pgconn.PgConn, script string) error {
	encoded, err := (&pgproto3.Query{String: script}).Encode(nil)
	if err == nil {
		_, err = conn.Conn().Write(encoded)
	}
	return err
}
