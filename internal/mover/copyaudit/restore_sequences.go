package copyaudit

import (
	"fmt"
	"slices"
)

// ConfirmSequences states that the tenant's sequences on the owner are past the numbers of the preserved rows.
const ConfirmSequences = "sequences"

// requireAdvancedSequences withholds a row that the owner can have lost together with the positions of the tenant's sequences.
// The old copy's are exhausted, and only the application knows which columns have their numbers.
func (restoration *Restoration) requireAdvancedSequences(candidate *candidate) {
	if len(restoration.TenantSequences) == 0 || candidate.isLogComplete || slices.Contains(restoration.Confirmed, ConfirmSequences) {
		return
	}
	if candidate.State == stateWritable || candidate.State == StateUnconfirmed {
		candidate.State = StateUnconfirmed
		candidate.Reason = fmt.Sprintf("%s, and the owner can have lost the positions of the sequences %v: advance them past this row's numbers with setval, and also pass %q to --confirm",
			incompleteLogReason, restoration.TenantSequences, ConfirmSequences)
	}
}
