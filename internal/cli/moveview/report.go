package moveview

import (
	"cmp"
	"fmt"
	"io"
	"slices"
	"time"

	cellshiftv1 "github.com/cellshift/cellshift/api/cellshift/v1"
	"github.com/cellshift/cellshift/internal/cli/apijson"
	"github.com/cellshift/cellshift/internal/util/textformat"
)

// Report is the record of one move for the tenant's owner. A time is nil until its event has happened.
type Report struct {
	ID     string `json:"id"`
	Tenant string `json:"tenant"`
	Source string `json:"source"`
	Target string `json:"target"`
	Phase  string `json:"phase"`
	Error  string `json:"error"`

	QueueTime *time.Time `json:"queue_time"`
	StartTime *time.Time `json:"start_time"`
	ReadyTime *time.Time `json:"ready_time"`
	FlipTime  *time.Time `json:"flip_time"`
	// DeletionTime is the end of the purge.
	DeletionTime *time.Time `json:"deletion_time"`

	AttemptCount   int     `json:"attempt_count"`
	PauseMs        float64 `json:"pause_ms"`
	TotalPauseMs   float64 `json:"total_pause_ms"`
	BackPressureMs int64   `json:"back_pressure_ms"`

	RowsCopied     int64 `json:"rows_copied"`
	BytesCopied    int64 `json:"bytes_copied"`
	ChangesApplied int64 `json:"changes_applied"`
	ChunksVerified int64 `json:"chunks_verified"`
	ChunksTotal    int64 `json:"chunks_total"`
	// MismatchCount is the number of differences that the last verification has found and repaired.
	MismatchCount int64 `json:"mismatch_count"`
	// CopyAudit is the state of the audit of the source's copy, or "".
	CopyAudit   string `json:"copy_audit"`
	RowsDeleted int64  `json:"rows_deleted"`
	// PreservedCount is the number of keys whose old rows remain in cellshift.copy_audit_difference.
	PreservedCount int64 `json:"preserved_count"`
	// Tables has those with copied rows, largest first.
	Tables []TableReport `json:"tables"`
}

// TableReport counts the rows that the copy has read from one table. Later changes are not included.
type TableReport struct {
	Table      string `json:"table"`
	RowsCopied int64  `json:"rows_copied"`
}

// NewReport summarizes move.
func NewReport(move *cellshiftv1.Move) Report {
	progress := move.GetProgress()
	report := Report{
		ID: move.GetId(), Tenant: move.GetTenant(), Source: move.GetSource(), Target: move.GetTarget(), Phase: FormatPhase(move), Error: move.GetError(),
		QueueTime: new(move.GetCreateTime().AsTime()), StartTime: findPhaseTime(move, cellshiftv1.Phase_PHASE_PREFLIGHT), ReadyTime: findPhaseTime(move, cellshiftv1.Phase_PHASE_READY),
		FlipTime: findPhaseTime(move, cellshiftv1.Phase_PHASE_MOVED), DeletionTime: findPhaseTime(move, cellshiftv1.Phase_PHASE_DONE),
		AttemptCount: len(move.GetAttempts()), PauseMs: move.GetPauseMs(), TotalPauseMs: move.GetTotalPauseMs(), BackPressureMs: progress.GetBackPressure().GetTotalMs(),
		RowsCopied: progress.GetRowsCopied(), BytesCopied: progress.GetBytesCopied(), ChangesApplied: progress.GetChangesApplied(),
		ChunksVerified: progress.GetChunksVerified(), ChunksTotal: progress.GetChunksTotal(), MismatchCount: progress.GetVerification().GetMismatchCount(),
		RowsDeleted: progress.GetRowsDeleted(), PreservedCount: progress.GetPreservedCounts()[move.GetSource()], Tables: []TableReport{},
	}
	for _, audit := range move.GetCopyAudits() {
		if audit.GetCell() == move.GetSource() && report.FlipTime != nil {
			report.CopyAudit = apijson.FormatEnum(audit.GetState())
			report.PreservedCount += audit.GetPreservedCount()
		}
	}
	for _, table := range progress.GetTables() {
		if table.GetRowsCopied() > 0 {
			report.Tables = append(report.Tables, TableReport{table.GetTable(), table.GetRowsCopied()})
		}
	}
	slices.SortFunc(report.Tables, func(a, b TableReport) int {
		return cmp.Or(cmp.Compare(b.RowsCopied, a.RowsCopied), cmp.Compare(a.Table, b.Table))
	})
	return report
}

// findPhaseTime returns the first recorded start of phase, or nil.
func findPhaseTime(move *cellshiftv1.Move, phase cellshiftv1.Phase) *time.Time {
	for _, change := range move.GetPhaseChanges() {
		if change.GetPhase() == phase {
			return new(change.GetTime().AsTime())
		}
	}
	return nil
}

// WriteText writes the report for a reader.
func (r Report) WriteText(out io.Writer) {
	fmt.Fprintln(out, textformat.EscapeLine(fmt.Sprintf("Tenant %s: %s -> %s (move %s)", r.Tenant, r.Source, r.Target, r.ID)))
	writeField := func(isKnown bool, label, format string, arguments ...any) {
		if isKnown {
			fmt.Fprintf(out, "  %-17s %s\n", label, textformat.EscapeLine(fmt.Sprintf(format, arguments...)))
		}
	}
	writeField(true, "phase", "%s", r.Phase)
	writeField(r.Error != "", "error", "%s", r.Error)
	for _, event := range []struct {
		label string
		time  *time.Time
	}{{"queued", r.QueueTime}, {"started", r.StartTime}, {"ready", r.ReadyTime}, {"moved", r.FlipTime}, {"old copy deleted", r.DeletionTime}} {
		if event.time != nil {
			writeField(true, event.label, "%s", event.time.Local().Format("2006-01-02 15:04:05 MST"))
		}
	}
	count := textformat.FormatCount
	writeField(true, "copied", "%s rows (%s), and %s later changes", count(r.RowsCopied), textformat.FormatBytes(r.BytesCopied), count(r.ChangesApplied))
	writeField(r.ChunksTotal > 0, "verified", "%s of %s chunks; %s differences repaired", count(r.ChunksVerified), count(r.ChunksTotal), count(r.MismatchCount))
	writeField(r.AttemptCount > 0, "write pause", "%s at the cutover, %s in all; attempts: %d",
		textformat.FormatMilliseconds(r.PauseMs), textformat.FormatMilliseconds(r.TotalPauseMs), r.AttemptCount)
	writeField(r.BackPressureMs > 0, "writers slowed", "for %s", textformat.FormatMilliseconds(float64(r.BackPressureMs)))
	writeField(r.CopyAudit != "", "copy audit", "%s", r.CopyAudit)
	writeField(r.RowsDeleted > 0, "rows deleted", "%s", count(r.RowsDeleted))
	writeField(r.PreservedCount > 0, "rows preserved", "those of %s keys, in cellshift.copy_audit_difference on %s", count(r.PreservedCount), r.Source)
	if len(r.Tables) == 0 {
		return
	}
	rows := make([][]string, len(r.Tables))
	for index, table := range r.Tables {
		rows[index] = []string{table.Table, count(table.RowsCopied)}
	}
	fmt.Fprintln(out)
	textformat.WriteTable(out, []string{"TABLE", "ROWS COPIED"}, rows)
}
