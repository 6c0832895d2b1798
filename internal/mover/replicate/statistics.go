package replicate

import (
	"context"
	"time"
)

// retryAnalyses is a cutover gate. It repeats each analysis that a lock has prevented, for analysisRetryTimeout.
func (maintainer *targetMaintainer) retryAnalyses(ctx context.Context) (*waitReason, error) {
	if maintainer.analysisDeadline.IsZero() {
		maintainer.analysisDeadline = time.Now().Add(analysisRetryTimeout)
	}
	if maintainer.GetSpecification().GetIsRevert() || time.Now().After(maintainer.analysisDeadline) {
		return nil, nil
	}
	if err := maintainer.runDueAnalyses(ctx); err != nil {
		return nil, err
	}
	for _, failure := range maintainer.tracker.ListAnalysisFailures() {
		if failure.IsLocked {
			return newWaitReason("a lock on %s to be released for the analysis of %s, for at most %s", maintainer.target.Name, failure.Description, analysisRetryTimeout), nil
		}
	}
	return nil, nil
}
