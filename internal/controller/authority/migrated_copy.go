package authority

import authorityv1 "github.com/cellshift/cellshift/api/cellshift/authority/v1"

// migratedCopyCause is the stored error of an audit that allowed the purge until a migration wrote its copy.
const migratedCopyCause = "a migration has written the old copy since the audit"

// OutdateCopyAudit follows a migration that has written the old copy on cell. That can have given the copy
// rows which exist nowhere else, so a purge must repeat the audit, which preserves them. A reverse job repeats it at once.
// A forward job does not, since every write of the tenant since the copy's last round would count as a difference.
func (t Tenant) OutdateCopyAudit(cell string) {
	if t.IsDeletingRows() && t.GetJob().GetTarget() == cell {
		return
	}
	switch audit := t.findCopyAudit(cell); audit.GetState() {
	case auditPassed, auditExplained:
		audit.State, audit.Error = auditInterrupted, migratedCopyCause
		if t.GetJob().GetKind() == authorityv1.JobKind_JOB_KIND_REVERSE && t.GetJob().GetTarget() == cell {
			t.restartCopyAudit(audit)
		}
	case auditRunning:
		audit.Request++ // The chunks that it has compared may have changed.
	default:
	}
}
