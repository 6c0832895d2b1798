package tenancy

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestPatternMatchesANameAndItsProperties(t *testing.T) {
	t.Parallel()
	for _, test := range []struct {
		pattern, name string
		isMatch       bool
	}{
		{"a.b", "a.b", true}, {"a.b", "a.b: owner", true}, {"a.b", "axb", false}, {"a.b", "a.bc", false},
		{"*", "", true}, {"a*a", "a", false}, {"a*a", "aa", true}, {"*_key", "t_key: x", true}, {"*_key", "t_keys", false},
		{"a*b*c", "a\nbbc", true}, {"a*b*c", "acb", false},
	} {
		require.Equal(t, test.isMatch, Patterns{test.pattern}.Matches(test.name), test)
	}
}
