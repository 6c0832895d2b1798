package auth

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/text/encoding/unicode"
)

func TestUsersFileAsEditorsSaveIt(t *testing.T) {
	const clean = "app:a:b c#\nreport:é\n"
	utf16, err := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(clean)
	require.NoError(t, err)
	for name, content := range map[string]string{
		"clean":           clean,
		"byte order mark": "\ufeff" + clean,
		"UTF-16":          utf16,
		"CRLF":            strings.ReplaceAll(clean, "\n", "\r\n"),
		"CR":              strings.ReplaceAll(clean, "\n", "\r"),
		"PgBouncer":       "; roles\n\"app\" \"a:b c#\"\n\"report\"\t\"é\" \"\"\n",
		"white space":     "  # roles\n\n app : a:b c# \t\n\treport:é\u00a0",
	} {
		entries, err := parseUsersFile([]byte(content))
		require.NoError(t, err, name)
		require.Equal(t, map[string]entry{"app": {password: "a:b c#"}, "report": {password: "é"}}, entries, name)
	}
}

func TestInvalidUsersFileNamesTheLineAndNoSecret(t *testing.T) {
	for content, expected := range map[string]string{
		"# empty\n":           "no user is configured",
		"app:x\nsecret\n":     "line 2: expected user:password or user:verifier",
		"app:x\napp:secret\n": "line 2: the user also has an earlier line",
		"app:SCRAM-SHA-256$4096:c2FsdA==$secret:secret": "line 1: malformed verifier",
		"app:md5" + strings.Repeat("0", 32):             "line 1: an MD5 hash is not supported",
	} {
		_, err := parseUsersFile([]byte(content))
		require.ErrorContains(t, err, expected)
		require.NotContains(t, err.Error(), "secret")
	}
}

const testVerifier = "SCRAM-SHA-256$4096:c2FsdA==$AAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAA=:AAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAA="

func TestQuotedFieldsOfUsersFileAreLiteral(t *testing.T) {
	entries, err := parseUsersFile([]byte(`"a ""b"":c" " 'x' "` + "\n" + `"app" "` + testVerifier + `"`))
	require.NoError(t, err)
	require.Len(t, entries, 2)
	require.Equal(t, entry{password: " 'x' "}, entries[`a "b":c`])
	require.Empty(t, entries["app"].password)
	require.Equal(t, 4096, entries["app"].verifier.Iters)
}

func TestUsersFileInAnotherFormatIsRefused(t *testing.T) {
	for _, line := range []string{
		"app|" + testVerifier, "app\t" + testVerifier, "app," + testVerifier, "app/" + testVerifier, "app:x:" + testVerifier, `app:"` + testVerifier + `"`,
		"app secret:1", "app=secret:1", "app: 'secret'", `"app":"secret"`, `"app" ""`, `"app" "secret`, "db.example:5432:app:app:secret", "*:*:*:app:secret",
	} {
		_, err := parseUsersFile([]byte("report:x\n" + line))
		require.ErrorContains(t, err, "line 2: ", line)
	}
}
