package replicate

import (
	"cmp"
	"fmt"
	"time"

	cellshiftv1 "github.com/cellshift/cellshift/api/cellshift/v1"
	"github.com/cellshift/cellshift/internal/domain"
	"github.com/cellshift/cellshift/internal/util/textformat"
)

// pauseBudget limits the sum of a move's pauses. The authority keeps that sum, so it outlasts a mover. The zero value has the default limits.
type pauseBudget struct {
	tenant                              domain.TenantKey
	maxPause, maxTotalPause, totalPause time.Duration
}

func newPauseBudget(tenant domain.TenantKey, specification *cellshiftv1.Replication) pauseBudget {
	return pauseBudget{
		tenant: tenant, maxPause: specification.GetMaxPause().AsDuration(),
		maxTotalPause: specification.GetMaxTotalPause().AsDuration(), totalPause: specification.GetTotalPause().AsDuration(),
	}
}

func (budget pauseBudget) getMaxTotalPause() time.Duration {
	return cmp.Or(budget.maxTotalPause, domain.DefaultMaxTotalPause)
}

func (budget pauseBudget) getRemainder() time.Duration {
	return budget.getMaxTotalPause() - budget.totalPause
}

func (budget pauseBudget) isExhausted() bool { return budget.getRemainder() < domain.MinMaxPause }

// limitsNextAttempt reports whether the remainder is below the setting max-pause.
func (budget pauseBudget) limitsNextAttempt() bool {
	return budget.getRemainder() < cmp.Or(budget.maxPause, domain.DefaultMaxPause)
}

// getMaxPause returns the longest pause of the next attempt.
func (budget pauseBudget) getMaxPause() time.Duration {
	return max(domain.MinMaxPause, min(cmp.Or(budget.maxPause, domain.DefaultMaxPause), budget.getRemainder()))
}

// describeLimit names what bounds getMaxPause, and the remedy if that is the remainder.
func (budget pauseBudget) describeLimit() string {
	if !budget.limitsNextAttempt() {
		return fmt.Sprintf("the setting max-pause is %s", budget.getMaxPause())
	}
	raisedLimit := (budget.totalPause + domain.DefaultMaxTotalPause).Round(time.Second)
	return fmt.Sprintf("the move's attempts have paused writes for %s of at most %s; to allow more, run `%s`", budget.totalPause.Round(time.Millisecond),
		budget.getMaxTotalPause(), textformat.FormatCommand("move limits", string(budget.tenant), "--max-total-pause", raisedLimit.String()))
}
