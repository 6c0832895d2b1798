package authority

// migratedCopyCause is the stored error of an audit that allowed the purge until a migration wrote its copy.
const migratedCopyCause = "a migration has written the old copy since the audit"

// OutdateCopyAudit follows a migration that has written the old copy on cell. That can have given the copy
// rows which exist nowhere else, so a purge must repeat the audit, which preserves them.
func (t Tenant) OutdateCopyAudit(cell string) {
	if t.IsDeletingRows() && t.GetJob().GetTarget() == cell {
		return
	}
	switch audit := t.findCopyAudit(cell); audit.GetState() {
	case auditPassed, auditExplained:
		audit.State, audit.Error = auditInterrupted, migratedCopyCause
	case auditRunning:
		audit.Request++ // The chunks that it has compared may have changed.
	default:
	}
}
