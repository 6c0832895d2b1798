package changelog

import (
	"context"
	"errors"
	"time"

	"github.com/jackc/pglogrepl"

	"github.com/cellshift/cellshift/internal/cell/fence"
	"github.com/cellshift/cellshift/internal/domain"
	"github.com/cellshift/cellshift/internal/util/failpoint"
)

// receiver turns the messages of the replication stream into entries of the reader's queues.
type receiver struct {
	reader *Reader
	// begin is not nil while a committed transaction arrives, and open has its unpublished entries.
	begin *pglogrepl.BeginMessage
	open  map[domain.TenantKey]*entry
	// segment is not nil while a part of an open transaction arrives.
	segment  *pglogrepl.StreamStartMessageV2
	streamed *streamedTransactions
}

func (reader *Reader) receiveMessages(ctx context.Context) error {
	receiver := &receiver{reader: reader, open: map[domain.TenantKey]*entry{}, streamed: newStreamedTransactions()}
	defer func() {
		for _, current := range receiver.streamed.entries {
			current.file.close()
		}
	}()
	for {
		message, keepalive, err := reader.stream.receiveMessage(receiver.segment != nil)
		if err == nil && message != nil {
			err = receiver.handleMessage(ctx, message)
		}
		if err != nil {
			return err
		}
		// After a reconnection, the server sends an open transaction again from its start, whatever position is confirmed.
		if message == nil && receiver.begin == nil {
			reader.advancePosition(keepalive)
		}
	}
}

func (receiver *receiver) handleMessage(ctx context.Context, received pglogrepl.Message) error {
	switch message := received.(type) {
	case *pglogrepl.BeginMessage:
		receiver.begin = message
	case *pglogrepl.LogicalDecodingMessageV2:
		if message.Transactional && message.Prefix == fence.MessagePrefix {
			return receiver.collectMessage(ctx, decodeMessage(message.Content, receiver.reader.encoding))
		}
	case *pglogrepl.CommitMessage:
		receiver.begin = nil
		defer clear(receiver.open)
		return receiver.publishCommit(ctx, receiver.open, message.TransactionEndLSN)
	case *pglogrepl.StreamStartMessageV2:
		receiver.segment = message
	case *pglogrepl.StreamStopMessageV2:
		receiver.segment = nil
	case *pglogrepl.StreamCommitMessageV2:
		return receiver.commitStreamed(ctx, message)
	case *pglogrepl.StreamAbortMessageV2:
		if message.SubXid == message.Xid {
			entries, _ := receiver.streamed.takeTransaction(message.Xid, 0)
			for _, aborted := range entries {
				aborted.file.close()
			}
		}
	}
	return nil
}

// collectMessage adds one logged message to its transaction. Any role can log a message, so one that is malformed is ignored.
func (receiver *receiver) collectMessage(ctx context.Context, content string) error {
	change, qualifier, ok := parseChange(content)
	if !ok || change.Kind != kindMarker && failpoint.IsEnabled("sabotage/drop-log-message") {
		return nil
	}
	tenant, segment, begin := domain.TenantKey(qualifier), receiver.segment, receiver.begin
	switch {
	case change.Kind == kindMarker && segment != nil:
		if receiver.reader.markers.isOwnNonce(qualifier) {
			receiver.streamed.markers[segment.Xid] = markerMessage{nonce: qualifier, key: change.Key}
		}
		return nil
	case change.Kind == kindMarker:
		receiver.reader.markers.recordArrival(qualifier, change.Key, begin.FinalLSN)
		return nil
	case segment != nil:
		return receiver.streamed.addChange(streamKey{transactionID: segment.Xid, tenant: tenant}, change)
	}
	current := receiver.open[tenant]
	if current == nil {
		current = &entry{transactionID: begin.Xid, commitLSN: begin.FinalLSN, receivedAt: time.Now()}
		receiver.open[tenant] = current
	}
	current.addChange(change)
	if current.size < maxEntryBytes {
		return nil
	}
	delete(receiver.open, tenant)
	return receiver.reader.publishEntry(ctx, tenant, current)
}

func (receiver *receiver) commitStreamed(ctx context.Context, commit *pglogrepl.StreamCommitMessageV2) error {
	entries, marker := receiver.streamed.takeTransaction(commit.Xid, commit.CommitLSN)
	for _, committed := range entries {
		if committed.file != nil {
			if err := committed.moveChangesToFile(); err != nil {
				return err
			}
			committed.size = changeOverheadBytes
		}
	}
	if marker.nonce != "" {
		receiver.reader.markers.recordArrival(marker.nonce, marker.key, commit.CommitLSN)
	}
	return receiver.publishCommit(ctx, entries, commit.TransactionEndLSN)
}

func (receiver *receiver) publishCommit(ctx context.Context, entries map[domain.TenantKey]*entry, endLSN pglogrepl.LSN) (err error) {
	for tenant, committed := range entries {
		err = errors.Join(err, receiver.reader.publishEntry(ctx, tenant, committed))
	}
	if err == nil {
		receiver.reader.advancePosition(endLSN)
	}
	return err
}
