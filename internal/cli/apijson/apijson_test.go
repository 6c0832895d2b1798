package apijson_test

import (
	"encoding/json"
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/durationpb"
	"google.golang.org/protobuf/types/known/timestamppb"

	cellshiftv1 "github.com/cellshift/cellshift/api/cellshift/v1"
	"github.com/cellshift/cellshift/internal/cli/apijson"
)

func TestConvertMessage(t *testing.T) {
	t.Parallel()
	for _, test := range []struct {
		message  proto.Message
		field    string
		expected string
	}{
		{&cellshiftv1.Progress{RowsCopied: math.MaxInt64}, "rows_copied", "9223372036854775807"},
		{&cellshiftv1.Progress{}, "rows_copied", "0"},
		{&cellshiftv1.Progress{}, "tables", "[]"},
		{&cellshiftv1.Progress{}, "verification", `{"mismatch_count":0,"mismatches":[],"request":0}`},
		{&cellshiftv1.Progress{EtaSeconds: math.Inf(1)}, "eta_seconds", "0"},
		{&cellshiftv1.Move{Phase: cellshiftv1.Phase_PHASE_COPYING}, "phase", `"copying"`},
		{&cellshiftv1.Move{Phase: 99}, "phase", `"unknown_99"`},
		{&cellshiftv1.Move{}, "finish_time", "null"},
		{&cellshiftv1.Move{FinishTime: timestamppb.New(time.Unix(86400, 0))}, "finish_time", `"1970-01-02T00:00:00Z"`},
		{&cellshiftv1.Settings{ReverseDuration: durationpb.New(time.Hour)}, "reverse_duration", `"1h0m0s"`},
		{&cellshiftv1.GetTenancyResponse{File: []byte("root: {}")}, "file", `"root: {}"`},
	} {
		object := apijson.ConvertMessage(test.message)
		require.Contains(t, object, test.field)
		encoded, err := json.Marshal(object[test.field])
		require.NoError(t, err)
		require.Equal(t, test.expected, string(encoded))
	}
}

func TestParseEnum(t *testing.T) {
	t.Parallel()
	policy, err := apijson.ParseEnum[cellshiftv1.CollisionPolicy]("Remap")
	require.NoError(t, err)
	require.Equal(t, cellshiftv1.CollisionPolicy_COLLISION_POLICY_REMAP, policy)
	for _, name := range []string{"", "unspecified", "merge"} {
		_, err = apijson.ParseEnum[cellshiftv1.CollisionPolicy](name)
		require.EqualError(t, err, "expected one of refuse, isolate, remap")
	}
}
