package mover

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	cellshiftv1 "github.com/cellshift/cellshift/api/cellshift/v1"
)

func TestHeartbeatWithOversizedTextFitsInOneEtcdRequest(t *testing.T) {
	t.Parallel()
	text := "cause " + strings.Repeat("é", 1<<20) + " remedy"
	request := &cellshiftv1.HeartbeatRequest{Mover: "mover-1"}
	for range 16 {
		request.Progress = append(request.Progress, &cellshiftv1.Progress{
			WaitingFor: text, Verification: &cellshiftv1.Verification{Mismatches: []string{text, "caf\xe9"}},
		})
	}
	limited := limitText(request, maxReportTextBytes)
	encoded, err := proto.Marshal(limited)
	require.NoError(t, err)
	require.Less(t, len(encoded), 2*maxReportTextBytes)
	require.Regexp(t, `^cause é.* \[\.\.\.\] .*é remedy$`, limited.GetProgress()[0].GetWaitingFor())
	require.Len(t, request.GetProgress()[0].GetWaitingFor(), len(text), "the job's own status is unchanged")
}
