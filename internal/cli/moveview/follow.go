package moveview

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"time"

	"connectrpc.com/connect"

	cellshiftv1 "github.com/cellshift/cellshift/api/cellshift/v1"
	"github.com/cellshift/cellshift/api/cellshift/v1/cellshiftv1connect"
)

const (
	reconnectInterval = 200 * time.Millisecond
	// How long the controllers are unreachable before a warning is logged, and between warnings.
	outageWarningInterval = 10 * time.Second
)

// Follow calls onUpdate with move and with each later state of it, until condition is
// satisfied or returns an error, or ctx ends. It reconnects for as long as the controllers
// are unavailable. It always returns the last state that it saw.
func Follow(ctx context.Context, client cellshiftv1connect.OperatorServiceClient, move *cellshiftv1.Move,
	condition Condition, onUpdate func(*cellshiftv1.Move),
) (*cellshiftv1.Move, error) {
	follower := &follower{client: client, condition: condition, onUpdate: onUpdate}
	follower.acceptState(move)
	for !follower.finished {
		err := follower.readStream(ctx)
		if follower.finished {
			break
		}
		if ctx.Err() != nil {
			return follower.move, context.Cause(ctx)
		}
		if !IsTransient(err) {
			return follower.move, err
		}
		if time.Now().After(follower.nextWarningTime) {
			slog.Warn("no controller answers; retrying", "error", err)
			follower.nextWarningTime = time.Now().Add(outageWarningInterval)
		}
		select {
		case <-ctx.Done():
		case <-time.After(reconnectInterval):
		}
	}
	return follower.move, follower.err
}

type follower struct {
	client          cellshiftv1connect.OperatorServiceClient
	condition       Condition
	onUpdate        func(*cellshiftv1.Move)
	move            *cellshiftv1.Move
	nextWarningTime time.Time
	finished        bool
	err             error
}

func (f *follower) acceptState(move *cellshiftv1.Move) {
	f.move = move
	f.nextWarningTime = time.Now().Add(outageWarningInterval)
	f.onUpdate(move)
	f.finished, f.err = f.condition(move)
	f.finished = f.finished || f.err != nil
}

// readStream reads one WatchMove stream until the wait is finished or the stream fails.
// Package apiclient makes the stream of a stalled controller fail.
func (f *follower) readStream(ctx context.Context) error {
	streamCtx, cancel := context.WithCancel(ctx)
	defer cancel()
	stream, err := f.client.WatchMove(streamCtx, &cellshiftv1.MoveRequest{Tenant: f.move.GetTenant()})
	if err != nil {
		return err
	}
	defer func() {
		cancel() // Close would otherwise wait for the end of the response.
		_ = stream.Close()
	}()
	for !f.finished && stream.Receive() {
		latest := stream.Msg().GetMove()
		if latest.GetId() != f.move.GetId() {
			return f.resolveReplacement(ctx, latest)
		}
		f.acceptState(latest)
	}
	if stream.Err() != nil {
		return stream.Err()
	}
	return connect.NewError(connect.CodeUnavailable, errors.New("the controller ended the stream"))
}

// resolveReplacement handles a stream that reports another move of the tenant. Either the
// followed move ended between two messages, and its final state decides the wait, or the
// controller does not know the followed move yet.
func (f *follower) resolveReplacement(ctx context.Context, latest *cellshiftv1.Move) error {
	listing, err := f.client.ListMoves(ctx, &cellshiftv1.ListMovesRequest{IncludeEarlier: true})
	if err != nil {
		return err
	}
	for _, move := range listing.GetMoves() {
		if move.GetId() == f.move.GetId() {
			f.acceptState(move)
		}
	}
	if latest.GetCreateTime().AsTime().Before(f.move.GetCreateTime().AsTime()) {
		return connect.NewError(connect.CodeUnavailable, fmt.Errorf("the controller reports the earlier move %s", latest.GetId()))
	}
	if !f.finished {
		f.finished = true
		f.err = fmt.Errorf("a newer move of tenant %q, to %s, replaced this one", latest.GetTenant(), latest.GetTarget())
	}
	return nil
}

// IsTransient reports whether err can be the result of a controller's restart or a lost quorum.
func IsTransient(err error) bool {
	switch connect.CodeOf(err) {
	case connect.CodeNotFound, connect.CodeUnauthenticated, connect.CodePermissionDenied,
		connect.CodeFailedPrecondition, connect.CodeUnimplemented:
		return false
	default:
		// This includes INVALID_ARGUMENT, which Connect reports for a stream that is cut inside a message.
		return true
	}
}
