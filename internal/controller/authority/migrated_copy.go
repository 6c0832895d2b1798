package authority

// migratedCopyCause is the stored error of an audit that allowed the purge until a migration wrote its copy.
const migratedCopyCause = "a migration has written the old copy since the audit"

// OutdateCopyAudit follows a migration that has written the old copy on cell. That can have given the copy
// rows which exist nowhere else, so a purge must repeat the audit, which preserves them. A job that would repair the copy repeats it at once.
func (t Tenant) OutdateCopyAudit(cell string) {
	if t.IsDeletingRows() && t.GetJob().GetTarget() == cell {
		return
	}
	switch audit := t.findCopyAudit(cell); audit.GetState() {
	case auditPassed, auditExplained:
		audit.State, audit.Error = auditInterrupted, migratedCopyCause
		if IsReplication(t.GetJob()) && t.GetJob().GetTarget() == cell {
			t.restartCopyAudit(audit)
		}
	case auditRunning:
		audit.Request++ // The chunks that it has compared may have changed.
	default:
	}
}
