package copyaudit

import (
	"context"

	"github.com/cellshift/cellshift/internal/data/transfer"
	"github.com/cellshift/cellshift/internal/data/verify"
)

// PreserveMissingRows stores the rows of compared that the old copy has and the owner lacks, before a repair deletes them.
// They are explained differences, and so survive the purge. No size limit applies, since each record replaces a row.
func PreserveMissingRows(ctx context.Context, applier *transfer.Applier, pair verify.Pair, compared transfer.TableRange) error {
	return (&Audit{Applier: applier, precedesRepair: true, precedesDeletion: true}).recordDifferences(ctx, pair, compared, true)
}
