package moveview_test

import (
	"context"
	"errors"
	"net/http/httptest"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/types/known/timestamppb"

	cellshiftv1 "github.com/cellshift/cellshift/api/cellshift/v1"
	"github.com/cellshift/cellshift/api/cellshift/v1/cellshiftv1connect"
	"github.com/cellshift/cellshift/internal/cli/moveview"
)

// scriptedStream is the content of one WatchMove call.
type scriptedStream struct {
	move *cellshiftv1.Move
	err  error
}

// scriptedOperator produces sequences that a real controller produces only in a race.
type scriptedOperator struct {
	cellshiftv1connect.UnimplementedOperatorServiceHandler
	streams chan scriptedStream
	listing []*cellshiftv1.Move
}

func (o *scriptedOperator) WatchMove(_ context.Context, _ *cellshiftv1.MoveRequest, stream *connect.ServerStream[cellshiftv1.MoveResponse]) error {
	script, ok := <-o.streams
	if !ok {
		return connect.NewError(connect.CodeUnimplemented, errors.New("the script has ended"))
	}
	if script.move == nil {
		return script.err
	}
	return stream.Send(&cellshiftv1.MoveResponse{Move: script.move})
}

func (o *scriptedOperator) ListMoves(context.Context, *cellshiftv1.ListMovesRequest) (*cellshiftv1.ListMovesResponse, error) {
	return &cellshiftv1.ListMovesResponse{Moves: o.listing}, nil
}

func newNumberedMove(number int64, phase cellshiftv1.Phase) *cellshiftv1.Move {
	createTime := time.Unix(number, 0)
	return &cellshiftv1.Move{Id: createTime.String(), Tenant: "42", Phase: phase, CreateTime: timestamppb.New(createTime)}
}

func TestFollow(t *testing.T) {
	t.Parallel()
	const copying, moved, aborted = cellshiftv1.Phase_PHASE_COPYING, cellshiftv1.Phase_PHASE_MOVED, cellshiftv1.Phase_PHASE_ABORTED
	for name, test := range map[string]struct {
		streams       []scriptedStream
		listing       []*cellshiftv1.Move
		expectedPhase cellshiftv1.Phase
		expectedError string
	}{
		"reconnects after an error and after the end of a stream": {
			streams: []scriptedStream{
				{err: connect.NewError(connect.CodeUnavailable, errors.New("no quorum"))},
				{move: newNumberedMove(2, copying)},
				{move: newNumberedMove(2, moved)},
			},
			expectedPhase: moved,
		},
		"does not retry a revoked token": {
			streams:       []scriptedStream{{err: connect.NewError(connect.CodeUnauthenticated, errors.New("unknown token"))}},
			expectedPhase: copying, expectedError: "unknown token",
		},
		"does not take an earlier move's success for its own": {
			streams:       []scriptedStream{{move: newNumberedMove(1, moved)}, {move: newNumberedMove(2, aborted)}},
			expectedPhase: aborted, expectedError: "ended in phase aborted",
		},
		"does not take a later move's success for its own": {
			streams:       []scriptedStream{{move: newNumberedMove(3, moved)}},
			listing:       []*cellshiftv1.Move{newNumberedMove(2, aborted), newNumberedMove(3, moved)},
			expectedPhase: aborted, expectedError: "ended in phase aborted",
		},
		"finds its success behind a later move": {
			streams:       []scriptedStream{{move: newNumberedMove(3, copying)}},
			listing:       []*cellshiftv1.Move{newNumberedMove(2, moved), newNumberedMove(3, copying)},
			expectedPhase: moved,
		},
		"fails if its record is gone": {
			streams:       []scriptedStream{{move: newNumberedMove(3, moved)}},
			expectedPhase: copying, expectedError: "replaced this one",
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			operator := &scriptedOperator{streams: make(chan scriptedStream, len(test.streams)), listing: test.listing}
			for _, stream := range test.streams {
				operator.streams <- stream
			}
			close(operator.streams)
			_, handler := cellshiftv1connect.NewOperatorServiceHandler(operator)
			server := httptest.NewServer(handler)
			defer server.Close()

			move, err := moveview.Follow(t.Context(), cellshiftv1connect.NewOperatorServiceClient(server.Client(), server.URL),
				newNumberedMove(2, copying), moveview.NewPhaseCondition(moved), func(*cellshiftv1.Move) {})
			require.Equal(t, test.expectedPhase, move.GetPhase())
			if test.expectedError == "" {
				require.NoError(t, err)
			} else {
				require.ErrorContains(t, err, test.expectedError)
			}
		})
	}
}
