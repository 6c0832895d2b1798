package main

import (
	"cmp"
	"slices"

	cellshiftv1 "github.com/cellshift/cellshift/api/cellshift/v1"
	"github.com/cellshift/cellshift/bench/internal/measure"
)

// recordPhase extends the period of the bulk work that move is doing, if it is the tenant's first move.
func (tenant *movingTenant) recordPhase(move *cellshiftv1.Move) {
	name := getPhaseName(move)
	if name == "" || len(tenant.finishedMoves) > 0 && tenant.finishedMoves[0].GetId() != move.GetId() {
		return
	}
	if tenant.phases == nil {
		tenant.phases = map[string]measure.Period{}
	}
	now := tenant.log.GetTime()
	tenant.phases[name] = measure.Period{Start: cmp.Or(tenant.phases[name].Start, now), End: now}
}

// getPhaseName returns "" unless move has bulk work. The copy includes its verification.
func getPhaseName(move *cellshiftv1.Move) string {
	isRunning := func(audit *cellshiftv1.CopyAudit) bool {
		return audit.GetState() == cellshiftv1.CopyAuditState_COPY_AUDIT_STATE_RUNNING
	}
	switch phase := move.GetPhase(); {
	case phase == cellshiftv1.Phase_PHASE_PREFLIGHT:
		return "preflight"
	case phase == cellshiftv1.Phase_PHASE_COPYING || phase == cellshiftv1.Phase_PHASE_VERIFYING:
		return "copy"
	case slices.ContainsFunc(move.GetCopyAudits(), isRunning):
		return "audit"
	case phase == cellshiftv1.Phase_PHASE_PURGING:
		return "purge"
	}
	return ""
}
