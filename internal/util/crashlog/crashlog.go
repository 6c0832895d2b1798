// Package crashlog counts the fatal errors of the Go runtime, which no function can recover, by the label of the goroutine that has
// caused them. The runtime appends its report to a file, and the next process reads that.
package crashlog

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"runtime/debug"
	"runtime/pprof"
	"strconv"
	"strings"
)

const (
	labelKey = "crash_label"
	// maxRecordCount bounds the file, which has one line for each earlier crash, and then the last process's report.
	maxRecordCount = 100
	recordPrefix   = "crashed: "
)

var (
	recordPattern = regexp.MustCompile(`(?m)^` + recordPrefix + `(.*)$`)
	// The first goroutine of a report is the one that has failed.
	goroutinePattern = regexp.MustCompile(`(?m)^goroutine \d+ .*$`)
	labelPattern     = regexp.MustCompile(`"` + labelKey + `": ("(?:[^"\\]|\\.)*")`)
)

// Counts has the number of crashes by label.
type Counts map[string]int

// Open returns the crashes that the file at path has recorded, and makes the runtime report this process's there.
func Open(path string) (Counts, error) {
	content, err := os.ReadFile(path)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	var quotedLabels []string
	for _, match := range recordPattern.FindAllSubmatch(content, -1) {
		quotedLabels = append(quotedLabels, string(match[1]))
	}
	if match := labelPattern.FindSubmatch(goroutinePattern.Find(content)); match != nil {
		quotedLabels = append(quotedLabels, string(match[1]))
	}
	counts := Counts{}
	var records strings.Builder
	for _, quoted := range quotedLabels[max(0, len(quotedLabels)-maxRecordCount):] {
		if label, err := strconv.Unquote(quoted); err == nil {
			counts[label]++
			fmt.Fprintln(&records, recordPrefix+quoted)
		}
	}
	if err := os.MkdirAll(filepath.Dir(path), 0o700); err != nil {
		return nil, err
	}
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600)
	if err != nil {
		return nil, err
	}
	_, err = file.WriteString(records.String())
	return counts, errors.Join(err, os.Setenv("GODEBUG", "tracebacklabels=1,"+os.Getenv("GODEBUG")), debug.SetCrashOutput(file, debug.CrashOptions{}), file.Close())
}

// SetLabel attributes to label the crashes of the calling goroutine, and of those that it starts.
func SetLabel(label string) {
	pprof.SetGoroutineLabels(pprof.WithLabels(context.Background(), pprof.Labels(labelKey, label)))
}
