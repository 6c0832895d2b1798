package pg

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestFormatSQLReplacesOnlyTheTemplatesPlaceholders(t *testing.T) {
	t.Parallel()
	require.Equal(t, `'@b@' @> 2@unknown@2 @b`, FormatSQL("@a@ @> @b@@unknown@@b@ @b", Operands{"a": "'@b@'", "b": "2"}))
}
