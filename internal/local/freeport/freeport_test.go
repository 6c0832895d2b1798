package freeport

import (
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestPortLimitExcludesTheEphemeralRange(t *testing.T) {
	for ephemeralRange, expected := range map[string]int{
		"32768\t60999\n": defaultPortLimit,
		"16384\t32767\n": 16384,
		"1024\t65535\n":  defaultPortLimit,
		"":               defaultPortLimit,
	} {
		assert.Equal(t, expected, getPortLimit(ephemeralRange, 100), "ephemeral range %q", ephemeralRange)
	}
}
