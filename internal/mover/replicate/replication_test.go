package replicate

import (
	"context"
	"log/slog"
	"testing"

	"github.com/stretchr/testify/require"

	cellshiftv1 "github.com/cellshift/cellshift/api/cellshift/v1"
	"github.com/cellshift/cellshift/api/cellshift/v1/cellshiftv1connect"
)

// phaseRecorder applies a call even if its caller has stopped waiting.
type phaseRecorder struct {
	cellshiftv1connect.WorkServiceClient
	phase cellshiftv1.Phase
}

func (recorder *phaseRecorder) SetPhase(ctx context.Context, request *cellshiftv1.SetPhaseRequest) (*cellshiftv1.SetPhaseResponse, error) {
	recorder.phase = request.GetPhase()
	return &cellshiftv1.SetPhaseResponse{}, ctx.Err()
}

func TestPhaseIsRecordedAgainAfterACallWithAnUnknownOutcome(t *testing.T) {
	t.Parallel()
	recorder := &phaseRecorder{}
	replication := &Replication{Job: Job{Authority: recorder, Logger: slog.New(slog.DiscardHandler), SendHeartbeat: func(context.Context) error { return nil }}}
	cancelled, cancel := context.WithCancel(t.Context())
	cancel()
	require.NoError(t, replication.setPhase(t.Context(), cellshiftv1.Phase_PHASE_VERIFYING))
	require.Error(t, replication.setPhase(cancelled, cellshiftv1.Phase_PHASE_READY))
	require.NoError(t, replication.setPhase(t.Context(), cellshiftv1.Phase_PHASE_VERIFYING))
	require.Equal(t, cellshiftv1.Phase_PHASE_VERIFYING, recorder.phase)
}
