package idrange

import "slices"

// recordRenamings raises the entry of each sequence that the cell has renamed above the ranges of its former name.
// The two entries stay linked for the cells that have not migrated yet. If another sequence has taken that name, the link ends once all have.
func (l *allocationTable) recordRenamings(current *survey) {
	// Sequences can exchange their names, so all former entries are read before any entry is raised.
	formerEntries := map[*sequence]allocationEntry{}
	for _, state := range current.sequences {
		entry := l.getEntry(state)
		if state.grantedName != "" && state.grantedName != state.name {
			if entry.FormerName != state.grantedName {
				entry.FormerName, entry.RenamedCells = state.grantedName, nil
			}
			if !slices.Contains(entry.RenamedCells, current.cellName) {
				entry.RenamedCells = append(entry.RenamedCells, current.cellName)
			}
			if former := l.findFormerEntry(state); former != nil {
				formerEntries[state] = *former
			}
		}
		if entry.FormerName != "" && current.findSequence(sequenceKey{entry.FormerName, state.isDescending}) != nil &&
			l.hasAllCells(slices.Values(entry.RenamedCells)) {
			entry.FormerName, entry.RenamedCells = "", nil
		}
	}
	for state, former := range formerEntries {
		entry := l.getEntry(state)
		entry.raiseBase(former.Base, former.getRemapBase())
		entry.raiseHigh(former.High)
	}
}

// findFormerEntry returns nil if the sequence has no former name, or if the ranges of one name exceed the limit of the other.
func (l *allocationTable) findFormerEntry(state *sequence) *allocationEntry {
	entry := l.getEntry(state)
	former := l.Sequences[sequenceKey{entry.FormerName, state.isDescending}.String()]
	if former == nil || former.Declared == nil || former.High > entry.getKnownLimit(state) || entry.High > former.Declared.Last {
		return nil
	}
	return former
}
