package changelog

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestEveryTransferOfFormatVersion3IsAnEndedEdge(t *testing.T) {
	t.Parallel()
	for _, letter := range []string{"t", "o", "p"} {
		change, qualifier, ok := parseChange(letter + "\x00700\x0016400\x00id\x005")
		require.True(t, ok)
		require.Equal(t, "700", qualifier)
		require.Equal(t, Change{Kind: KindEndedEdge, TableOID: 16400, Key: NewKey("id", "5")}, change)
	}
}
