package changelog

import (
	"fmt"
	"slices"
	"strconv"
	"strings"
)

// visibility is a pg_snapshot. The log can deliver a commit before it becomes visible,
// so a log position never decides whether a snapshot contains a transaction.
type visibility struct {
	nextID     uint32
	inProgress []uint32
}

// parseVisibility reads the text form "xmin:xmax:xip,...", keeping the low 32 bits of
// each ID, which is what pgoutput sends.
func parseVisibility(text string) (visibility, error) {
	fields := strings.FieldsFunc(text, func(character rune) bool { return character == ':' || character == ',' })
	ids := make([]uint32, len(fields))
	for index, field := range fields {
		id, err := strconv.ParseUint(field, 10, 64)
		if err != nil {
			return visibility{}, fmt.Errorf("parse snapshot %q: %w", text, err)
		}
		ids[index] = uint32(id) // The epoch is discarded on purpose.
	}
	if len(ids) < 2 {
		return visibility{}, fmt.Errorf("snapshot %q has no xmax", text)
	}
	return visibility{nextID: ids[1], inProgress: ids[2:]}, nil
}

// containsCommit reports whether the snapshot sees the committed transaction.
func (snapshot visibility) containsCommit(transactionID uint32) bool {
	precedes := int32(transactionID-snapshot.nextID) < 0 // IDs compare modulo 2^32.
	return precedes && !slices.Contains(snapshot.inProgress, transactionID)
}
