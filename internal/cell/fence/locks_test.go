package fence

import (
	"io/fs"
	"regexp"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAdvisoryLocksAreRegistered(t *testing.T) {
	t.Parallel()
	paths, err := fs.Glob(sqlFiles, "sql/*.sql")
	require.NoError(t, err)
	for _, path := range paths {
		content, err := sqlFiles.ReadFile(path)
		require.NoError(t, err)
		if path != "sql/locks.sql" {
			require.Empty(t, regexp.MustCompile(`advisory\w+\(hashtext.*|FUNCTION cellshift\.get_\w+_lock\(.*RETURNS.*`).FindString(string(content)), path)
		}
	}
	seeds := map[string]bool{}
	for _, match := range regexp.MustCompile(`RETURN hashtextextended\([^'].*, (\d+)\);`).FindAllStringSubmatch(readSQL("locks"), -1) {
		require.False(t, seeds[match[1]], "two kinds of lock have the seed %s", match[1])
		seeds[match[1]] = true
	}
	require.NotEmpty(t, seeds)
}
