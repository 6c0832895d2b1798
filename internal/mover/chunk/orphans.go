package chunk

// RecordSubtreeChange must precede a round's listing of the descendants of a parent that may have left the tenant. That
// listing misses a row which a chunk in flight has read, and which its new owner has deleted or moved since.
func (tracker *Tracker) RecordSubtreeChange() {
	tracker.mutex.Lock()
	defer tracker.mutex.Unlock()
	for _, state := range tracker.tables {
		if state.counts[stateCopying] == 0 || len(state.ancestors) == 0 {
			continue
		}
		for _, chunk := range state.chunks {
			if chunk.state == stateCopying {
				tracker.orphanCandidates[chunk] = struct{}{}
			}
		}
	}
}

// TakeOrphanCandidates reports whether a chunk that was copied up to clock can have rows without a parent on the target.
// The caller must list those before it offers a snapshot with that clock. A comparison does not see them, and
// they would become the tenant's again if a parent with the same key were inserted.
func (tracker *Tracker) TakeOrphanCandidates(clock Clock) (hasCandidates bool) {
	tracker.mutex.Lock()
	defer tracker.mutex.Unlock()
	for chunk := range tracker.orphanCandidates {
		if chunk.state >= stateCopied && chunk.copiedAt <= clock {
			delete(tracker.orphanCandidates, chunk)
			hasCandidates = true
		}
	}
	return hasCandidates
}
