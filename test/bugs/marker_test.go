package bugs

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

const (
	scriptSuffix = ".sh"
	markerSuffix = ".xfail"
	// intermittentDirectory has the open bugs whose reproduction depends on timing. Their scripts may also pass.
	intermittentDirectory = "intermittent"

	// The exit codes of lib.sh. Any other is a setup error.
	exitPassed = 0
	exitFailed = 1
)

type scriptResult struct {
	exitCode     int
	failedLabels []string
}

// parseFailedLabels returns the sorted, distinct labels that record_failure of lib.sh has printed to output.
func parseFailedLabels(output string) []string {
	var labels []string
	for line := range strings.Lines(output) {
		if message, isFailure := strings.CutPrefix(line, "failed: "); isFailure {
			label, _, _ := strings.Cut(message, ": ")
			label, _, _ = strings.Cut(label, ", got ")
			labels = append(labels, strings.TrimSpace(label))
		}
	}
	slices.Sort(labels)
	return slices.Compact(labels)
}

// readMarker returns the labels in the marker at path, or none if that file does not exist.
func readMarker(path string) ([]string, error) {
	content, err := os.ReadFile(path)
	if errors.Is(err, os.ErrNotExist) {
		return nil, nil
	}
	if err != nil {
		return nil, err
	}
	text := strings.TrimSpace(string(content))
	if text == "" {
		return nil, fmt.Errorf("the marker %s has no label; fill it with -write-markers", path)
	}
	return strings.Split(text, "\n"), nil
}

// rewriteMarker stores the labels of a failed result at path. It creates no marker, so it cannot hide a regression.
func rewriteMarker(path string, result scriptResult) error {
	if _, err := os.Stat(path); errors.Is(err, os.ErrNotExist) || result.exitCode != exitFailed || len(result.failedLabels) == 0 {
		return nil
	}
	return os.WriteFile(path, []byte(strings.Join(result.failedLabels, "\n")+"\n"), 0o644)
}

// checkResult returns an error unless result agrees with markedLabels, which is empty for a script without a marker.
func checkResult(result scriptResult, markedLabels []string, isIntermittent bool) error {
	if result.exitCode == exitPassed && len(result.failedLabels) == 0 {
		if len(markedLabels) > 0 && !isIntermittent {
			return errors.New("the script passes: remove the marker, and its entry among the known issues")
		}
		return nil
	}
	if result.exitCode != exitFailed || len(result.failedLabels) == 0 {
		return fmt.Errorf("setup error: exit code %d with the failed assertions %q", result.exitCode, result.failedLabels)
	}
	for _, label := range result.failedLabels {
		if !slices.Contains(markedLabels, label) {
			return fmt.Errorf("unexpected failure of the assertion %q; the expected failures are %q", label, markedLabels)
		}
	}
	return nil
}

func TestMarkerAcceptsOnlyItsOwnLabels(t *testing.T) {
	const rowFailure = "ok: route\nfailed: rows: expected [1], got [0]\n"
	marker := []string{"rows", "expected phase moved within 9s"}
	for name, testCase := range map[string]struct {
		exitCode      int
		output        string
		markedLabels  []string
		expectedError string
	}{
		"unmarked pass":              {0, "ok: rows\n", nil, ""},
		"unmarked failure":           {1, rowFailure, nil, "unexpected failure"},
		"marked pass":                {0, "ok: rows\n", marker, "remove the marker"},
		"marked failure":             {1, rowFailure, marker, ""},
		"marked phase":               {1, "failed: expected phase moved within 9s, got ready: a writer\n", marker, ""},
		"other phase":                {1, "failed: expected phase ready within 9s, got failed: \n", marker, "unexpected failure"},
		"additional failure":         {1, rowFailure + "failed: rows of note\n", marker, "unexpected failure"},
		"intermittent pass":          {0, "ok: rows\n", marker, ""},
		"intermittent other failure": {1, "failed: rows of note\n", marker, "unexpected failure"},
		"intermittent setup error":   {2, "", marker, "setup error"},
		"setup error":                {2, "", marker, "setup error"},
		"failure without label":      {1, "", marker, "setup error"},
		"failure in a subshell":      {0, rowFailure, nil, "setup error"},
	} {
		t.Run(name, func(t *testing.T) {
			err := checkResult(scriptResult{testCase.exitCode, parseFailedLabels(testCase.output)}, testCase.markedLabels, strings.HasPrefix(name, intermittentDirectory))
			if testCase.expectedError == "" {
				require.NoError(t, err)
			} else {
				require.ErrorContains(t, err, testCase.expectedError)
			}
		})
	}
}

func TestEachMarkerHasAScript(t *testing.T) {
	markerPaths, err := filepath.Glob("*/*" + markerSuffix)
	require.NoError(t, err)
	for _, markerPath := range markerPaths {
		require.FileExists(t, strings.TrimSuffix(markerPath, markerSuffix)+scriptSuffix)
	}
}
