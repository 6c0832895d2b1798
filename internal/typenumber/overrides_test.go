package typenumber

import (
	"maps"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"
)

// newCatalog returns enums with the OIDs 1, 2 and so on. An empty name is a dropped type.
func newCatalog(names ...string) Catalog {
	var rows [][]string
	for index, name := range names {
		if name != "" {
			rows = append(rows, []string{strconv.Itoa(index + 1), name, "e", "false", "0", "false", "start"})
		}
	}
	return ParseCatalog(rows)
}

// applyHistory returns the numbers of the last of one cell's catalogs.
func applyHistory(catalogs ...Catalog) map[uint32]Number {
	overrides, previous := Overrides{}, Catalog{}
	for _, catalog := range catalogs {
		maps.Copy(overrides, catalog.FindOverrides(previous, nil, overrides))
		previous = catalog
	}
	return previous.AssignNumbers(overrides)
}

func TestRenamedTypeKeepsItsNumber(t *testing.T) {
	history := []Catalog{newCatalog("mood"), newCatalog("temper"), newCatalog("mood"), newCatalog("state"), newCatalog("state", "mood")}
	for index := range history {
		require.Equal(t, applyHistory(history[0])[1], applyHistory(history[:index+1]...)[1], index)
	}
	require.Equal(t, applyHistory(history...)[2], applyHistory(append(history, newCatalog("", "mood"))...)[2], "the type that has reused the name")
}

func TestNameThatPassesToAnotherTypeKeepsItsNumber(t *testing.T) {
	expected := applyHistory(newCatalog("mood"))[1]
	require.Equal(t, expected, applyHistory(newCatalog("mood"), newCatalog("old", "mood"))[2])
	require.Equal(t, expected, applyHistory(newCatalog("mood", "new"), newCatalog("", "mood"))[2])
	require.Empty(t, newCatalog("mood").FindOverrides(newCatalog("new"), []Catalog{newCatalog("mood")}, nil), "another cell has the name")
}

func TestOIDOfAnotherServerIsNoRename(t *testing.T) {
	restored := newCatalog("temper")
	restored.ServerStart = "later"
	require.Empty(t, restored.FindOverrides(newCatalog("mood"), nil, nil))
}
