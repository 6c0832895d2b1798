package backoff_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cellshift/cellshift/internal/util/backoff"
)

func TestDelaysDoubleUpToTheMaximumWithoutOverflow(t *testing.T) {
	const initial, maximum = 25 * time.Millisecond, 500 * time.Millisecond
	expected, expectedFromZero := initial, time.Duration(0)
	for retryIndex := range 200 {
		require.Equal(t, expected, backoff.GetDelay(initial, maximum, retryIndex))
		require.Equal(t, expectedFromZero, backoff.GetDelayFromZero(initial, maximum, retryIndex))
		expected, expectedFromZero = min(2*expected, maximum), min(2*expectedFromZero+initial, maximum)
	}
}
