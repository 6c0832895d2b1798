package idrange

// recordRenamings raises the entry of each sequence that the cell has renamed above the ranges of its former name.
// The two entries stay linked for the cells that have not migrated yet, unless another sequence has taken that name.
func (l *allocationTable) recordRenamings(current *survey) {
	// Sequences can exchange their names, so all former entries are read before any entry is raised.
	formerEntries := map[*sequence]allocationEntry{}
	for _, state := range current.sequences {
		entry := l.getEntry(state)
		if state.grantedName != "" && state.grantedName != state.name {
			entry.FormerName = state.grantedName
			if former := l.findFormerEntry(state); former != nil {
				formerEntries[state] = *former
			}
		}
		if entry.FormerName != "" && current.findSequence(sequenceKey{entry.FormerName, state.isDescending}) != nil {
			entry.FormerName = ""
		}
	}
	for state, former := range formerEntries {
		entry := l.getEntry(state)
		entry.Base = max(entry.Base, former.Base)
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
