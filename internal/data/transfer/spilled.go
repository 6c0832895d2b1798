package transfer

import (
	"context"
	"slices"

	"github.com/jackc/pgx/v5/pgproto3"

	"github.com/cellshift/cellshift/internal/cell/changelog"
	"github.com/cellshift/cellshift/internal/tenancy"
)

// ListCopyColumns returns the fields of a row in the table's COPY format. The caller must not change the result.
func (table *Table) ListCopyColumns() []tenancy.Column { return table.copyColumns }

// IsCopiedInBinary is false if the table's COPY format is text.
func (table *Table) IsCopiedInBinary() bool { return table.copyOptions != "" }

// SpilledRows are rows that ExtractRows has visited, for one transaction on the target.
type SpilledRows struct {
	Keys []changelog.Key
	// Data has the complete Row.Data of each key.
	Data [][]byte

	references References
}

// LoadRows inserts rows, whose references RecordReferences must have recorded. It makes one attempt, whose error
// can satisfy IsConflict. If evicts is true, it first evicts the tenant's rows that conflict with them.
func (applier *Applier) LoadRows(ctx context.Context, table *Table, rows SpilledRows, evicts bool, pace func(byteCount int) error) error {
	if rows.references == nil {
		rows.references = make(References, len(table.references)+len(table.assignmentPaths))
	}
	return applier.runTransfer(ctx, transfer{
		items:  []item{{table: table, loadedKeys: rows.Keys, spilled: &rows}},
		evicts: evicts || table.Target.HasDeferrableIndex(), pace: pace,
		// An idle session would report its rows up to 10 s later, and so after the target's vacuum.
		getEpilogue: func(int, Volume) string { return "SELECT pg_stat_force_next_flush()" },
	})
}

// RecordReferences does for the rows of a page range what a transfer does for the rows that it writes: it records the parents and
// the shared rows that the target lacks. A parent that the target loses later is recorded by its deletion, but a shared row is not.
func (applier *Applier) RecordReferences(ctx context.Context, table *Table, references References) error {
	if !slices.ContainsFunc(references, func(values []string) bool { return len(values) > 0 }) {
		return nil
	}
	return applier.LoadRows(ctx, table, SpilledRows{references: references}, false, nil)
}

// SelectSharedReferences returns the part of references that names shared rows.
func (table *Table) SelectSharedReferences(references References) References {
	selected := make(References, len(references))
	for index, reference := range table.references {
		if reference.link == nil {
			selected[index] = references[index]
		}
	}
	return selected
}

// forwardRows stands for the source's side of a pipeline.
func (item item) forwardRows(forward func(pgproto3.BackendMessage) error) (copyOutput, error) {
	output, parts := copyOutput{results: item.spilled.references}, item.spilled.Data
	if item.table.IsCopiedInBinary() {
		header := append(slices.Clone(binarySignature), make([]byte, binaryHeaderBytes-len(binarySignature))...)
		parts = slices.Concat([][]byte{header}, parts, [][]byte{binaryTrailer})
	}
	for _, row := range item.spilled.Data {
		output.rowCount, output.byteCount = output.rowCount+1, output.byteCount+int64(len(row))
	}
	var message pgproto3.CopyData
	for _, message.Data = range parts {
		if err := forward(&message); err != nil {
			return output, err
		}
	}
	return output, forward(&pgproto3.CopyDone{})
}
