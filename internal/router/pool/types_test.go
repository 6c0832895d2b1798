package pool

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestTypeNumberDependsOnlyOnNameAndFormat(t *testing.T) {
	types := newTypeSnapshot(map[uint32]typeDefinition{
		20000: {name: "public.mood", kind: "e"},
		20001: {name: "public.__mood", kind: "b", isArray: true, innerOID: 20000},
		20002: {name: "public.amount", kind: "d", innerOID: 23},
		20003: {name: "public.item", kind: "c"},
	}).Types
	// Running applications have cached these.
	require.Equal(t, []TypeNumber{1355521539, 1612338007, 1831430368, 2145010896}, []TypeNumber{types[20000].Number, types[20001].Number, types[20002].Number, types[20003].Number})
}

func TestTypesWithCollidingHashesGetDistinctNumbers(t *testing.T) {
	definitions := map[uint32]typeDefinition{}
	for index := range uint32(100000) {
		definitions[20000+index] = typeDefinition{name: fmt.Sprint("public.table_", index), kind: "c"}
	}
	require.Len(t, newTypeSnapshot(definitions).OIDs, len(definitions))
}
