package authority

import (
	"slices"

	"google.golang.org/protobuf/proto"

	authorityv1 "github.com/cellshift/cellshift/api/cellshift/authority/v1"
	cellshiftv1 "github.com/cellshift/cellshift/api/cellshift/v1"
)

// listCopyLists returns every list of cells that describes rows which are not the owner's.
func listCopyLists(record *authorityv1.Tenant) []*[]string {
	return []*[]string{&record.RetainedCells, &record.AbandonedCells, &record.PartialCells, &record.DuplicateCells, &record.FormerCells}
}

// saveCopyRecords returns all that forgetCopy(cell) removes.
func (t Tenant) saveCopyRecords(cell string) *authorityv1.Tenant {
	saved := &authorityv1.Tenant{}
	for index, cells := range listCopyLists(t.Tenant) {
		*listCopyLists(saved)[index] = slices.Clone(*cells)
	}
	if audit := t.findCopyAudit(cell); audit != nil {
		saved.CopyAudits = []*cellshiftv1.CopyAudit{proto.CloneOf(audit)}
	}
	return saved
}

// restoreCopyRecords undoes forgetCopy(cell). The records of other cells may have changed since saveCopyRecords, and stay as they are.
func (t Tenant) restoreCopyRecords(cell string, saved *authorityv1.Tenant) {
	t.forgetCopy(cell)
	for listIndex, cells := range listCopyLists(t.Tenant) {
		if index := slices.Index(*listCopyLists(saved)[listIndex], cell); index >= 0 {
			*cells = slices.Insert(*cells, min(index, len(*cells)), cell)
		}
	}
	for _, audit := range saved.GetCopyAudits() {
		audit.HasLogGap = true // The new epoch has no baseline.
		index := slices.IndexFunc(t.CopyAudits, func(other *cellshiftv1.CopyAudit) bool { return other.GetEpoch() > audit.GetEpoch() })
		if index < 0 {
			index = len(t.CopyAudits)
		}
		t.CopyAudits = slices.Insert(t.CopyAudits, index, audit)
	}
}

// RollBackCutover routes the tenant back to the source, at a new epoch, and restores what the commit has removed from the record.
// The target must have shown that it can never activate attempt. It does nothing unless attempt is committed and not completed.
func (t Tenant) RollBackCutover(attempt int64) {
	cutover, target := t.Cutover, t.Job.GetTarget()
	if cutover.GetAttempt() != attempt || cutover.GetDecision() != authorityv1.Decision_DECISION_COMMIT {
		return
	}
	t.setOwner(t.Job.GetSource(), t.Epoch+1, 0)
	cutover.Decision, t.AbortedAttempt, t.RolledBackAttempt = authorityv1.Decision_DECISION_ROLLBACK, attempt, attempt
	switch {
	case cutover.GetCopyRecords() != nil:
		t.restoreCopyRecords(target, cutover.GetCopyRecords())
		cutover.CopyRecords = nil
	case cutover.GetWasTargetRetained(): // An earlier release has committed, and has removed an audit that may have had no result.
		t.RetainedCells = SetMembership(t.RetainedCells, target, true)
		t.addCopyAudit(target)
		t.findCopyAudit(target).HasLogGap = true
	}
}

// getArrivalEpoch returns the epoch since which the owner has served the tenant. A rollback raises only the route's epoch.
func (t Tenant) getArrivalEpoch() int64 {
	if arrival := t.FindArrival(); arrival != nil && t.GetRolledBackAttempt() != 0 {
		return arrival.GetEpoch()
	}
	return t.GetEpoch()
}
