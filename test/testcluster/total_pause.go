package testcluster

import (
	"slices"
	"strings"

	cellshiftv1 "github.com/cellshift/cellshift/api/cellshift/v1"
	"github.com/cellshift/cellshift/internal/domain"
)

// WaitForPhaseAfterFaults is WaitForPhase for a move whose attempts the test has made fail. If their pauses limit
// the next attempt, it follows the remedy in the move's status, as an operator would.
func (c *Cluster) WaitForPhaseAfterFaults(tenant domain.TenantKey, phase cellshiftv1.Phase) *cellshiftv1.Move {
	c.t.Helper()
	c.WaitForMove(tenant, func(move *cellshiftv1.Move) bool {
		if strings.Contains(move.GetWaitingFor(), "--max-total-pause") {
			limitMs := int64(move.GetTotalPauseMs()) + domain.DefaultMaxTotalPause.Milliseconds()
			_, err := c.API.Operator.SetMoveLimits(c.t.Context(), &cellshiftv1.SetMoveLimitsRequest{Tenant: string(tenant), MaxTotalPauseMs: &limitMs})
			c.t.Logf("raising the total pause of tenant %s to %d ms, with error %v, after these attempts: %v", tenant, limitMs, err, move.GetAttempts())
		}
		return slices.Contains([]cellshiftv1.Phase{phase, cellshiftv1.Phase_PHASE_ABORTED, cellshiftv1.Phase_PHASE_FAILED}, move.GetPhase())
	})
	return c.WaitForPhase(tenant, phase)
}
