package tenancy

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestDeclarationsCanBeAppendedToAnyFile(t *testing.T) {
	t.Parallel()
	declarations := FormatDeclarations([]Declaration{
		{Section: "tables", Entry: "public.b: local", Comment: "A comment\nwith: two lines"},
		NewListDeclaration("allowed_differences", `table "A #1": owner`, "Another comment"),
		NewListDeclaration("allowed_differences", `table "A #1": owner`, ""),
	})
	for _, test := range []struct {
		file                string
		expectedRuleCount   int
		expectedDifferences Patterns
	}{
		{"root: {table: orgs, key: id}", 1, nil},
		{"{root: {table: orgs, key: id}, tables: {a: local}, allowed_differences: [x, y]}\n", 2, []string{"x", "y"}},
		{"---\r\nroot: {table: orgs, key: id}\r\nallowed_differences: x\r\ntables:\r\n    a: local\r\n...\r\n", 2, []string{"x"}},
		{"root: {table: orgs, key: id}\nallowed_differences:\ntables:\n# a comment", 1, nil},
	} {
		config, err := ParseNewFile([]byte(test.file + declarations))
		require.NoError(t, err, test.file)
		require.Equal(t, test.expectedRuleCount, config.GetRuleCount())
		require.Equal(t, append(test.expectedDifferences, `table "A #1": owner`), config.acknowledgements.AllowedDifferences)
	}
	require.Empty(t, FormatDeclarations(nil))
}
