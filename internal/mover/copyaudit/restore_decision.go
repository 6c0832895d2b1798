package copyaudit

import (
	"slices"

	"github.com/cellshift/cellshift/internal/cell/changelog"
	"github.com/cellshift/cellshift/internal/data/transfer"
)

// rowValues has the text of a row's stored columns, as the owner has or would have them. NULL is nil.
type rowValues []*string

func isSameValue(a, b *string) bool { return a == b || a != nil && b != nil && *a == *b }

// subtractRows returns the multiset difference of rows and others.
func subtractRows(rows, others []rowValues) []rowValues {
	rows = slices.Clone(rows)
	for _, other := range others {
		if index := slices.IndexFunc(rows, func(row rowValues) bool { return slices.EqualFunc(row, other, isSameValue) }); index >= 0 {
			rows = slices.Delete(rows, index, index+1)
		}
	}
	return rows
}

// oldCopyEvidence is what the old copy shows of the owner's writes. The reverse job replaces the rows of every key that the owner logs.
type oldCopyEvidence struct {
	// isUnchanged is true if the old copy has the key's rows from before the flip.
	isUnchanged bool
	// areParentsUnchanged is the same for the rows that they reference. A parent's deletion logs no child that the owner lacks.
	areParentsUnchanged bool
}

// candidate is a preserved key with everything that decides its restoration.
type candidate struct {
	PreservedKey
	oldCopyEvidence
	table *transfer.Table
	// wasMissing is true if an audit has found fewer rows on the owner.
	wasMissing bool
	// isLogComplete is true if the reverse job has read every change of the table since the flip.
	isLogComplete bool
	// isConfirmed is true if the operator has selected the key, and the owner's rows are those that were shown.
	isConfirmed bool
	// wasShownUnchanged is true if the operator has seen unchangedKeyReason. A later change of the key voids the confirmation.
	wasShownUnchanged bool
	preserved, owned  []rowValues
	// ownerVersion is a condition that selects the owner's row only while it is unchanged.
	ownerVersion string
	// refusal says why the owner cannot take the rows, if that is known.
	refusal string
}

func (candidate *candidate) getKey() changelog.Key { return changelog.NewKey(candidate.Key...) }

// stateWritable is the result of decideRestoration for rows that are to be written. It is stored until their commit is known.
const stateWritable RestoreState = ""

const (
	unchangedKeyReason  = "a DELETE or UPDATE since the flip would not have found the row, and so is not in the log"
	incompleteLogReason = "the log has not shown every change of the table since the flip"
)

// decideRestoration returns stateWritable only if no later write or deletion can be undone, or the operator has accepted that.
func (candidate *candidate) decideRestoration() (state RestoreState, reason string) {
	hasUniqueKey, hasOwnerRow := candidate.table.Source.KeyIsUnique, len(candidate.owned) > 0
	isUpdate := len(subtractRows(candidate.owned, candidate.preserved)) > 0
	hasChanged := candidate.isLogComplete && (!candidate.isUnchanged || !hasOwnerRow && !candidate.areParentsUnchanged)
	switch {
	case candidate.refusal != "":
		return StateRefused, candidate.refusal
	case len(subtractRows(candidate.preserved, candidate.owned)) == 0:
		return StateRestored, ""
	case !candidate.wasMissing && !hasOwnerRow:
		return StateSuperseded, "the row was deleted after the flip"
	case hasUniqueKey && candidate.wasMissing && hasOwnerRow, isUpdate && candidate.isLogComplete && !candidate.isUnchanged:
		return StateSuperseded, "the row was written after the flip"
	case isUpdate && !hasUniqueKey:
		return StateRefused, "the owner has other rows with these values, and the table has no unique key"
	case candidate.isConfirmed && (!hasChanged || !candidate.wasShownUnchanged):
		return stateWritable, ""
	case !candidate.isLogComplete:
		return StateUnconfirmed, incompleteLogReason
	case hasChanged:
		return StateUnconfirmed, "the key, or a row that it references, was written or deleted after the flip"
	case !isUpdate:
		return StateUnconfirmed, unchangedKeyReason
	}
	return stateWritable, ""
}
