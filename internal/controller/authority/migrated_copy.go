package authority

// OutdateCopyAudit follows a migration that has written the old copy on cell. That can have given the copy
// rows which exist nowhere else, so a purge must repeat the audit, which preserves them.
func (t Tenant) OutdateCopyAudit(cell string) {
	if t.IsDeletingRows() && t.GetJob().GetTarget() == cell {
		return
	}
	switch audit := t.findCopyAudit(cell); audit.GetState() {
	case auditPassed, auditExplained:
		audit.State, audit.Error = auditInterrupted, "a migration has written the old copy since the audit"
	case auditRunning:
		audit.Request++ // The chunks that it has compared may have changed.
	default:
	}
}
