package batchfile_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cellshift/cellshift/internal/cli/batchfile"
)

func TestParseTimeNeedsAnOffset(t *testing.T) {
	for _, text := range []string{"2030-01-31T06:00:00Z", "2030-01-31t06:00z", "2030-01-31 07:00+01:00", "2030-01-31 07:00+0100", "2030-01-31T07:00:00+0100", "2030-01-31 07:00:00+01"} {
		parsed, err := batchfile.ParseTime(text)
		require.NoError(t, err, text)
		require.Equal(t, time.Date(2030, time.January, 31, 6, 0, 0, 0, time.UTC), parsed.AsTime(), text)
	}
	_, err := batchfile.ParseTime("2030-01-31 06:00")
	require.ErrorContains(t, err, "a time with its offset")
}
