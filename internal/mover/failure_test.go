package mover

import (
	"errors"
	"fmt"
	"io"
	"testing"
	"time"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	cellshiftv1 "github.com/cellshift/cellshift/api/cellshift/v1"
	"github.com/cellshift/cellshift/internal/data/transfer"
)

func TestErrorFailsTheJobOnlyIfItRecursWithoutProgress(t *testing.T) {
	t.Parallel()
	const never = time.Duration(-1)
	ready := &cellshiftv1.Progress{ChunksCopied: 4, ChunksVerified: 4, ChunksTotal: 4, Verification: &cellshiftv1.Verification{}}
	copying := &cellshiftv1.Progress{ChunksCopied: 3, ChunksTotal: 4}
	newError := func(code string) error { return fmt.Errorf("copy: %w", &pgconn.PgError{Code: code}) }
	refusedRow, outage := newError(pgerrcode.CheckViolation), newError(pgerrcode.CannotConnectNow)
	for name, test := range map[string]struct {
		// errors end the tries in rotation.
		errors                                    []error
		progress                                  *cellshiftv1.Progress
		chunksPerTry                              int64
		jobAge, errorInterval, expectedFailureAge time.Duration
	}{
		"new job":                     {[]error{refusedRow}, ready, 0, 0, 100 * time.Millisecond, minDataErrorTimeout},
		"slow tries":                  {[]error{refusedRow}, ready, 0, 0, 10 * time.Second, 20 * time.Second},
		"job of two minutes":          {[]error{refusedRow}, ready, 0, 2 * time.Minute, time.Second, 2 * time.Minute},
		"job of eight hours":          {[]error{refusedRow}, ready, 0, 8 * time.Hour, time.Second, maxErrorTimeout},
		"restarted job with 1 GB":     {[]error{refusedRow}, &cellshiftv1.Progress{BytesCopied: 1e9}, 0, 0, time.Second, 100 * time.Second},
		"separate incidents":          {[]error{refusedRow}, ready, 0, 0, 2 * errorResetInterval, never},
		"chunk that fails repeatedly": {[]error{refusedRow}, copying, 0, 0, 2 * errorResetInterval, 4 * errorResetInterval},
		"refused row beside progress": {[]error{refusedRow}, copying, 1, 0, time.Second, minDataErrorTimeout},
		"internal error":              {[]error{newError(pgerrcode.InternalError)}, copying, 0, 0, time.Second, minServerErrorTimeout},
		"full lock table":             {[]error{newError(pgerrcode.OutOfMemory)}, copying, 0, 0, time.Second, minServerErrorTimeout},
		"error with progress":         {[]error{newError(pgerrcode.OutOfMemory)}, copying, 1, 0, time.Second, never},
		"full disk":                   {[]error{newError(pgerrcode.DiskFull)}, copying, 0, 8 * time.Hour, time.Second, diskFullTimeout},
		"full disk and crashes":       {[]error{newError(pgerrcode.DiskFull), outage, outage, outage, outage}, copying, 0, 0, time.Second, diskFullTimeout},
		"disk that is full at times":  {[]error{newError(pgerrcode.DiskFull)}, ready, 0, 0, 2 * diskFullTimeout, never},
		"full disk after the copy":    {[]error{newError(pgerrcode.DiskFull)}, ready, 0, 8 * time.Hour, time.Second, maxErrorTimeout},
		"deadlock":                    {[]error{newError(pgerrcode.DeadlockDetected)}, copying, 0, 0, time.Second, maxErrorTimeout},
		"connection lost in a chunk":  {[]error{io.ErrUnexpectedEOF}, copying, 0, 0, 3 * time.Minute, maxErrorTimeout},
		"unknown error":               {[]error{errors.New("unknown")}, copying, 0, 0, time.Second, maxErrorTimeout},
		"outage":                      {[]error{outage}, copying, 0, 0, time.Second, never},
		"cell that restarts often":    {[]error{io.ErrUnexpectedEOF, outage}, copying, 0, 0, time.Second, never},
		"migration of one cell":       {[]error{&transfer.BlockedError{Cause: errors.New("schemas differ")}}, copying, 0, 0, time.Second, never},
	} {
		firstErrorAt, progress := time.Now(), proto.CloneOf(test.progress)
		classifier, failureAge := newErrorClassifier(firstErrorAt.Add(-test.jobAge)), never
		for index, age := 0, time.Duration(0); age < time.Hour && failureAge == never; index, age = index+1, age+test.errorInterval {
			cause := test.errors[index%len(test.errors)]
			err := classifier.classifyError(cause, progress, firstErrorAt.Add(age))
			require.ErrorIs(t, err, cause)
			if errors.Is(err, transfer.ErrUnmovable) {
				failureAge = age
			}
			progress.ChunksCopied += test.chunksPerTry
		}
		require.Equal(t, test.expectedFailureAge, failureAge, name)
	}
}
