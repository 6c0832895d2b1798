package preflight_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	cellshiftv1 "github.com/cellshift/cellshift/api/cellshift/v1"
	"github.com/cellshift/cellshift/internal/preflight"
)

func TestPreparationFollowsTheIndexesAndTheCapacity(t *testing.T) {
	t.Parallel()
	const gigabyte = 1 << 30
	for name, test := range map[string]struct {
		indexBytes, usableBytes int64
		expectedSize            string
		isAdvised               bool
	}{
		"no capacity":    {20 * gigabyte, 0, "16384MB", true},
		"small indexes":  {gigabyte, 1000 * gigabyte, "16384MB", true},
		"large indexes":  {20 * gigabyte, 1000 * gigabyte, "122880MB", true},
		"little space":   {20 * gigabyte, 160 * gigabyte, "8192MB", true},
		"no space":       {20 * gigabyte, 100 * gigabyte, "", false},
		"endless cycles": {2000 * gigabyte, 100_000 * gigabyte, "383040MB", true},
	} {
		plan := &cellshiftv1.Plan{
			Bytes: 70 * gigabyte, TargetBytes: 100 * gigabyte, TargetWalBytes: 160 * gigabyte, TargetUsedBytes: 50 * gigabyte,
			Preparation: &cellshiftv1.Preparation{LoadedIndexBytes: test.indexBytes, Current: &cellshiftv1.WalSettings{
				MinWalBytes: 80 << 20, MaxWalBytes: gigabyte, CheckpointTimeoutSeconds: 300, CompletionTarget: 0.9, ZeroesSegments: true, RecyclesSegments: true, IsDurable: true,
				Compression: "off", SupportsLz4: true,
			}},
		}
		preflight.CompletePreparation(plan, "1", "cell-2", test.usableBytes)
		values := map[string]string{}
		for _, change := range plan.GetPreparation().GetChanges() {
			values[change.GetName()] = change.GetValue()
		}
		require.Equal(t, test.expectedSize, values["max_wal_size"], name)
		require.Equal(t, "lz4", values["wal_compression"], name)
		require.Equal(t, "false", values["wal_init_zero"], name)
		require.Equal(t, test.isAdvised, len(plan.GetProblems()) == 1, name)
		require.GreaterOrEqual(t, plan.GetMaxEstimatedSeconds(), plan.GetPreparation().GetUnpreparedSeconds(), name)
	}
}
