package typenumber

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestStoredOverrideOutranksANewTypeWithTheFormerName(t *testing.T) {
	mood, temper := []string{"1", "mood", "e", "false", "0", "start"}, []string{"2", "temper", "e", "false", "0", "start"}
	formerNumber := ParseCatalog([][]string{mood}).AssignNumbers(nil)[1]
	catalog := ParseCatalog([][]string{mood, temper})
	numbers := catalog.AssignNumbers(Overrides{catalog.Definitions[2].key: formerNumber})
	require.Equal(t, formerNumber, numbers[2])
	require.NotEqual(t, formerNumber, numbers[1])
}
