package replicate

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestEachGateHasAUniqueDocumentedName(t *testing.T) {
	t.Parallel()
	page, err := os.ReadFile("../../../docs/internals/cutover.md")
	require.NoError(t, err)
	names := map[gateName]bool{}
	for _, gate := range new(run).listCutoverGates() {
		require.NotContains(t, names, gate.name)
		names[gate.name] = true
		require.Regexp(t, "(?m)^[|][^|]*`"+string(gate.name)+"`", string(page))
	}
}
