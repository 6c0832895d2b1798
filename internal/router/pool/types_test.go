package pool

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cellshift/cellshift/internal/schema/typenumber"
)

func parseTypeSnapshot(rows [][]string) *TypeSnapshot {
	return newTypeSnapshot(typeSample{Catalog: typenumber.ParseCatalog(rows)}, nil)
}

func TestTypeNumberDependsOnlyOnNameAndFormat(t *testing.T) {
	types := parseTypeSnapshot([][]string{
		{"20000", "public.mood", "e", "false", "0", ""},
		{"20001", "public.__mood", "b", "true", "20000", ""},
		{"20002", "public.amount", "d", "false", "23", ""},
		{"20003", "public.item", "c", "false", "0", ""},
	}).Types
	// Running applications have cached these.
	require.Equal(t, []TypeNumber{1355521539, 1612338007, 1831430368, 2145010896}, []TypeNumber{types[20000].Number, types[20001].Number, types[20002].Number, types[20003].Number})
}

func TestTypesWithCollidingHashesGetDistinctNumbers(t *testing.T) {
	var rows [][]string
	for index := range 100000 {
		rows = append(rows, []string{fmt.Sprint(20000 + index), fmt.Sprint("public.table_", index), "c", "false", "0", ""})
	}
	require.Len(t, parseTypeSnapshot(rows).OIDs, len(rows))
}
