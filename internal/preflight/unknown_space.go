package preflight

import (
	"fmt"

	cellshiftv1 "github.com/cellshift/cellshift/api/cellshift/v1"
	"github.com/cellshift/cellshift/internal/domain"
	"github.com/cellshift/cellshift/internal/util/textformat"
)

// maxUnmeasuredBytes is the largest tenant that can move to a cell with neither a declared capacity nor a measurable free space.
const maxUnmeasuredBytes = 16 << 20

// CheckUnknownSpace returns the problem of moving tenantBytes to such a cell, or nil.
func CheckUnknownSpace(target domain.CellName, tenantBytes int64) *cellshiftv1.Problem {
	if tenantBytes <= maxUnmeasuredBytes {
		return nil
	}
	return newBlocker("capacity", fmt.Sprintf("the free space of cell %s is unknown, and the tenant has about %s", target, textformat.FormatBytes(tenantBytes)),
		"repeat `cellshift cell add` with --capacity, or with a superuser's DSN")
}
