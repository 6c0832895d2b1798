package chunk

import (
	"context"
	"fmt"
	"slices"
)

// ListUnauditedBatches returns the chunks that the copy audit with the number request has not compared.
func (tracker *Tracker) ListUnauditedBatches(request int64) []Batch {
	tracker.mutex.Lock()
	defer tracker.mutex.Unlock()
	tracker.auditRequest = request
	return tracker.groupChunks(func(chunk *Chunk) bool { return chunk.auditRequest != request })
}

// MarkAudited records the comparisons of a copy audit. The differing chunks lose their stored
// verification, which takes effect in the next run.
func (tracker *Tracker) MarkAudited(ctx context.Context, request int64, matched, differing Batch) error {
	assignment := fmt.Sprintf("audit_request = %d", request)
	if err := tracker.updateRecords(ctx, matched.getUpdateSQL(assignment), differing.getUpdateSQL(assignment+", verified_signature = ''")); err != nil {
		return fmt.Errorf("record audited chunk: %w", err)
	}
	tracker.updateState(func() {
		for _, chunk := range slices.Concat(matched, differing) {
			chunk.auditRequest = request
		}
		for _, chunk := range differing {
			if chunk.state == stateVerified {
				chunk.setState(stateCopied)
			}
		}
	})
	return nil
}

// WithholdRepair returns true, and sets a chunk that is being verified aside, unless AllowRepairs has been called.
func (tracker *Tracker) WithholdRepair(chunk *Chunk) (isWithheld bool) {
	tracker.updateState(func() {
		isWithheld = !tracker.allowsRepairs
		if isWithheld {
			tracker.withheld = append(tracker.withheld, chunk)
		}
	})
	return isWithheld
}

// AllowRepairs returns the chunks that were set aside, to be verified again.
func (tracker *Tracker) AllowRepairs() {
	tracker.updateState(func() {
		for _, chunk := range tracker.withheld {
			chunk.setState(stateCopied)
		}
		tracker.allowsRepairs, tracker.withheld = true, nil
	})
}
