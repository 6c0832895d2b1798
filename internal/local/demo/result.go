package demo

import (
	"fmt"
	"io"
	"slices"
	"time"

	cellshiftv1 "github.com/cellshift/cellshift/api/cellshift/v1"
	"github.com/cellshift/cellshift/internal/local/history"
	"github.com/cellshift/cellshift/internal/util/textformat"
)

// maxWriteWait is the longest time for which a cutover may delay a write.
const maxWriteWait = 5 * time.Second

// Promise is the verdict on one guarantee.
type Promise struct {
	Description string `json:"description"`
	Passed      bool   `json:"passed"`
}

// Result is what the demo measured. The stalls and errors are those of the moved tenant's clients.
type Result struct {
	Passed              bool      `json:"passed"`
	Promises            []Promise `json:"promises"`
	Violations          []string  `json:"violations,omitempty"`
	RowsCopied          int64     `json:"rows_copied"`
	MoveMilliseconds    float64   `json:"move_ms"`
	PauseMilliseconds   float64   `json:"pause_ms"`
	MaxWriteStall       float64   `json:"max_write_stall_ms"`
	MaxReadStall        float64   `json:"max_read_stall_ms"`
	RetriedRequestCount int64     `json:"retried_requests"`
	OperationsChecked   int64     `json:"operations_checked"`
	RowsChecked         int64     `json:"rows_checked"`
}

type observations struct {
	move    *cellshiftv1.Move
	report  *history.Report
	summary history.Summary
	// These describe the source.
	isWritableAfterAbort, isWritableAfterMove bool
}

func newResult(observed observations) *Result {
	move, report := observed.move, observed.report
	isFreeOf := func(kinds ...history.ViolationKind) bool {
		return !slices.ContainsFunc(kinds, func(kind history.ViolationKind) bool { return report.ViolationCounts[kind] > 0 })
	}
	progress := move.GetProgress()
	result := &Result{
		Promises: []Promise{
			{
				"Every acknowledged write exists exactly once on the owning cell",
				isFreeOf(history.LostWrite, history.DuplicateWrite, history.UnexplainedState, history.MissingRow, history.CorruptRow),
			},
			{
				"At most one cell accepted writes at a time, and no write of the tenant waited for 5 s",
				isFreeOf(history.TwoOwners, history.RefusedWrite) && !observed.isWritableAfterMove &&
					move.GetPauseMs() < convertToMilliseconds(maxWriteWait) && observed.summary.Writes.Max < maxWriteWait,
			},
			{"No client read data older than it had written or read", isFreeOf(history.StaleRead)},
			{
				"The copy was verified before the cutover, and the aborted move left the source writable",
				progress.GetChunksVerified() > 0 && progress.GetChunksVerified() >= progress.GetChunksTotal() && observed.isWritableAfterAbort,
			},
		},
		Violations:          report.Examples,
		RowsCopied:          progress.GetRowsCopied(),
		MoveMilliseconds:    convertToMilliseconds(move.GetFinishTime().AsTime().Sub(move.GetCreateTime().AsTime())),
		PauseMilliseconds:   move.GetPauseMs(),
		MaxWriteStall:       convertToMilliseconds(observed.summary.Writes.Max),
		MaxReadStall:        convertToMilliseconds(observed.summary.Reads.Max),
		RetriedRequestCount: observed.summary.RefusedCount + observed.summary.UnknownCount,
		OperationsChecked:   report.OperationCount,
		RowsChecked:         report.RowCount,
	}
	result.Passed = report.GetError() == nil &&
		!slices.ContainsFunc(result.Promises, func(promise Promise) bool { return !promise.Passed })
	return result
}

func convertToMilliseconds(duration time.Duration) float64 {
	return float64(duration) / float64(time.Millisecond)
}

// WriteText prints the result for a terminal.
func (r *Result) WriteText(out io.Writer) {
	fmt.Fprintf(out, "Checked %s operations and %s rows.\n\n", textformat.FormatCount(r.OperationsChecked), textformat.FormatCount(r.RowsChecked))
	for _, promise := range r.Promises {
		verdict := "FAIL"
		if promise.Passed {
			verdict = "PASS"
		}
		fmt.Fprintf(out, "  %s  %s\n", verdict, promise.Description)
	}
	for _, violation := range r.Violations {
		fmt.Fprintln(out, "        "+violation)
	}
	fmt.Fprintf(out, "\nMoved %s rows in %s. The cutover paused writes for %s.\n",
		textformat.FormatCount(r.RowsCopied), textformat.FormatMilliseconds(r.MoveMilliseconds), textformat.FormatMilliseconds(r.PauseMilliseconds))
	fmt.Fprintf(out, "The tenant's slowest write of the whole run took %s and its slowest read %s; %d requests had to be retried.\n",
		textformat.FormatMilliseconds(r.MaxWriteStall), textformat.FormatMilliseconds(r.MaxReadStall), r.RetriedRequestCount)
	if limit := convertToMilliseconds(maxWriteWait); r.MaxWriteStall >= limit && r.PauseMilliseconds < limit {
		fmt.Fprintln(out, "That write waited for longer than the cutover paused. If this machine was overloaded, repeat the demo with a lower --writes.")
	}
}
