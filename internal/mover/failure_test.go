package mover

import (
	"errors"
	"testing"
	"time"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/stretchr/testify/require"

	cellshiftv1 "github.com/cellshift/cellshift/api/cellshift/v1"
	"github.com/cellshift/cellshift/internal/mover/transfer"
)

func TestDataErrorFailsTheJobOnlyIfItPersists(t *testing.T) {
	t.Parallel()
	const never = time.Duration(-1)
	copied, copying := &cellshiftv1.Progress{ChunksCopied: 4, ChunksTotal: 4}, &cellshiftv1.Progress{ChunksCopied: 3, ChunksTotal: 4}
	for name, test := range map[string]struct {
		progress                                  *cellshiftv1.Progress
		jobAge, errorInterval, expectedFailureAge time.Duration
	}{
		"new job":                     {copied, 0, 100 * time.Millisecond, minDataErrorTimeout},
		"slow tries":                  {copied, 0, 10 * time.Second, 20 * time.Second},
		"job of two minutes":          {copied, 2 * time.Minute, time.Second, 2 * time.Minute},
		"job of eight hours":          {copied, 8 * time.Hour, time.Second, maxDataErrorTimeout},
		"restarted job with 1 GB":     {&cellshiftv1.Progress{BytesCopied: 1e9}, 0, time.Second, 100 * time.Second},
		"separate incidents":          {copied, 0, 2 * dataErrorResetInterval, never},
		"chunk that fails repeatedly": {copying, 0, 2 * dataErrorResetInterval, 4 * dataErrorResetInterval},
	} {
		firstErrorAt := time.Now()
		classifier, failureAge := newErrorClassifier(firstErrorAt.Add(-test.jobAge)), never
		for age := time.Duration(0); age < time.Hour && failureAge == never; age += test.errorInterval {
			if errors.Is(classifier.classifyError(&pgconn.PgError{Code: pgerrcode.CheckViolation}, test.progress, firstErrorAt.Add(age)), transfer.ErrUnmovable) {
				failureAge = age
			}
		}
		require.Equal(t, test.expectedFailureAge, failureAge, name)
	}
}
