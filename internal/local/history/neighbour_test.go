package history

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestOnlyAnOutageOfItsCellExplainsANeighboursConnectionError(t *testing.T) {
	t.Parallel()
	lostConnection, refusal := ErrorCode([]byte("08006")), ErrorCode([]byte("40001"))
	for name, test := range map[string]struct {
		tenant      TenantID
		code        ErrorCode
		outage      outage
		isViolation bool
	}{
		"moving tenant":            {tenant: 1, code: refusal},
		"no outage":                {2, lostConnection, outage{}, true},
		"overlapping outage":       {2, lostConnection, outage{0, 5, 10}, false},
		"error without a code":     {2, ErrorCode{}, outage{0, 11, 20}, false},
		"earlier outage":           {2, lostConnection, outage{0, 5, 9}, true},
		"later outage":             {2, lostConnection, outage{0, 12, 20}, true},
		"outage of the other cell": {2, lostConnection, outage{1, 5, 20}, true},
		"refusal during an outage": {2, refusal, outage{0, 5, 20}, true},
	} {
		log, err := NewLog(t.TempDir())
		require.NoError(t, err)
		log.outages = []outage{test.outage}
		log.Record(Operation{Key: RowKey{Tenant: test.tenant}, Kind: KindUpdate, Start: 10, End: 11, Token: 1, Outcome: OutcomeRefused, Error: test.code})
		log.RecordErrorMessage(10, "the server's message")
		report, err := Check(t.Context(), log, memoryDatabase{newRow(seededKey, 0, 0, 0), neighbourRow})
		require.NoError(t, err)
		if test.isViolation {
			require.Equal(t, map[ViolationKind]int64{NeighbourError: 1}, report.ViolationCounts, name)
			require.ErrorContains(t, report.GetError(), "the server's message", name)
		} else {
			require.NoError(t, report.GetError(), name)
		}
	}
}
