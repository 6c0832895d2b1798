package batchfile_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/text/encoding/unicode"

	cellshiftv1 "github.com/cellshift/cellshift/api/cellshift/v1"
	"github.com/cellshift/cellshift/internal/cli/apijson"
	"github.com/cellshift/cellshift/internal/cli/batchfile"
)

func newDefaults() *cellshiftv1.MoveOptions {
	return &cellshiftv1.MoveOptions{Cutover: cellshiftv1.CutoverMode_CUTOVER_MODE_AUTO, Priority: 3}
}

func TestParseAcceptsEquivalentForms(t *testing.T) {
	t.Parallel()
	const plain = "tenant,to,cutover,priority\n007,cell-2,manual,10\nmüller,cell-3,,\n"
	utf16, err := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(plain)
	require.NoError(t, err)
	for name, content := range map[string]string{
		"plain":                  plain,
		"UTF-16":                 utf16,
		"byte order mark":        "\ufeff" + plain,
		"semicolons and CRLF":    "tenant;to;cutover;priority\r\n007;cell-2;manual;10.0\r\nmüller;cell-3;;",
		"tabs with empty values": "cutover\ttenant\tto\tpriority\nmanual\t007\tcell-2\t10\n\tmüller\tcell-3\t\n",
		"title and empty rows":   "Moves for \"week 12,,,\n\n" + "Tenant, Target, Cutover, Priority,\n,,,\n007, \"cell-2\", Manual, 10,\nmüller, cell-3\n",
		"notes":                  "tenant,note,to,cutover,priority\n007,\"two\nlines\",cell-2,manual,10\nmüller,caf\xe9,cell-3,,\n",
	} {
		requests, err := batchfile.Parse([]byte(content), newDefaults())
		require.NoError(t, err, name)
		var rows []string
		for _, request := range requests {
			options := request.GetOptions()
			rows = append(rows, fmt.Sprintf("%s %s %s %d", request.GetTenant(), request.GetTarget(), apijson.FormatEnum(options.GetCutover()), options.GetPriority()))
		}
		require.Equal(t, []string{"007 cell-2 manual 10", "müller cell-3 auto 3"}, rows, name)
	}
}

func TestParseNamesLineAndCause(t *testing.T) {
	t.Parallel()
	for content, expected := range map[string]string{
		"":                                     "found no header",
		"42,cell-2\n":                          "found no header",
		"tenant,to\n":                          "found no moves",
		"tenant,to,cutovre\n1,cell-2,manual\n": `line 1: unknown column "cutovre"`,
		"tenant,to,target\n1,cell-2,cell-3\n":  `line 1: column "to" appears twice`,
		"title\n\ntenant,to\n1,a\n\n1,b\n":     `line 6: tenant "1" is already on line 4`,
		"tenant,to\n1,057,cell-2\n":            `line 2: value "cell-2" is in column 3`,
		"tenant,to\n42\n":                      "line 2: row [\"42\"] needs a value",
		"tenant,to\nm\xfcller,cell-2\n":        "not valid UTF-8",
		"tenant,to,cutover\n1,cell-2,later\n":  `line 2: cutover is "later": expected one of auto, manual`,
		"tenant;to;priority\n1;cell-2;1.000\n": `line 2: priority is "1.000"`,
		"tenant,to\n\"1,cell-2\n":              "line 2",
	} {
		_, err := batchfile.Parse([]byte(content), newDefaults())
		require.ErrorContains(t, err, expected, "%q", content)
	}
}
