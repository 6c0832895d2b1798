package authority_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	authorityv1 "github.com/cellshift/cellshift/api/cellshift/authority/v1"
	cellshiftv1 "github.com/cellshift/cellshift/api/cellshift/v1"
	"github.com/cellshift/cellshift/internal/controller/authority"
)

func getLease(tenant authority.Tenant) *cellshiftv1.JobLease {
	return &cellshiftv1.JobLease{JobId: tenant.Job.GetId(), Generation: tenant.Job.GetGeneration()}
}

func assignJob(tenant authority.Tenant) {
	tenant.DequeueMove()
	tenant.AcceptJob(tenant.Job.GetId(), "")
	tenant.AssignJob(tenant.Job, &authorityv1.MoverId{Name: "mover"}, nil)
}

// newReadyTenant returns a tenant on cell a whose move to cell b is ready.
func newReadyTenant(t *testing.T) authority.Tenant {
	tenant := authority.Tenant{Key: "1"}.Clone()
	tenant.Claim("a")
	require.NoError(t, tenant.StartMove("start", "b", nil))
	assignJob(tenant)
	require.NoError(t, tenant.SetJobPhase(getLease(tenant), cellshiftv1.Phase_PHASE_READY))
	return tenant
}

func prepare(t *testing.T, tenant authority.Tenant) int64 {
	require.NoError(t, tenant.PrepareCutover(authority.NewID(), &cellshiftv1.PrepareCutoverRequest{Lease: getLease(tenant)}, true))
	return tenant.Attempt
}

func cutOver(t *testing.T, tenant authority.Tenant) {
	attempt := prepare(t, tenant)
	require.NoError(t, tenant.DecideCutover(getLease(tenant), attempt, true))
	require.NoError(t, tenant.ReportCompletion(attempt, authority.Completion{ReverseDuration: time.Hour}))
}

func TestRevertKeepsTheLeaseOfTheReverseJob(t *testing.T) {
	t.Parallel()
	tenant := newReadyTenant(t)
	cutOver(t, tenant)
	assignJob(tenant)
	lease := getLease(tenant)
	require.False(t, tenant.IsCutoverAllowed(true))
	require.NoError(t, tenant.RevertMove("revert"))
	require.NoError(t, tenant.RevertMove("revert"), "a repeated request")
	require.NoError(t, tenant.CheckLease(lease))
	require.True(t, tenant.IsCutoverAllowed(false))
	cutOver(t, tenant)
	require.Equal(t, "a", tenant.Cell)
	require.EqualValues(t, 3, tenant.Epoch)
	require.Equal(t, []string{"b"}, tenant.RetainedCells)
	require.Equal(t, authorityv1.JobKind_JOB_KIND_REVERSE, tenant.Job.GetKind())
}

func TestMoveToThirdCellEndsTheReverseJobAndPurgeDeletesBothCopies(t *testing.T) {
	t.Parallel()
	tenant := newReadyTenant(t)
	cutOver(t, tenant)
	finishAudit(t, tenant, 0)
	require.NoError(t, tenant.StartMove("third", "c", nil))
	assignJob(tenant)
	require.Equal(t, authorityv1.JobKind_JOB_KIND_RELEASE, tenant.Job.GetKind())
	require.False(t, tenant.IsDeletingRows())
	require.NoError(t, tenant.FinishJob(getLease(tenant), "", nil))
	assignJob(tenant)
	cutOver(t, tenant)
	finishAudit(t, tenant, 0)

	require.NoError(t, tenant.PurgeCopies())
	var purged []string
	for tenant.Job != nil {
		assignJob(tenant)
		require.True(t, tenant.IsDeletingRows())
		purged = append(purged, tenant.Job.GetTarget())
		require.NoError(t, tenant.FinishJob(getLease(tenant), "", nil))
	}
	require.ElementsMatch(t, []string{"a", "b"}, purged)
	require.Equal(t, cellshiftv1.Phase_PHASE_DONE, tenant.Move.GetPhase())
	require.ErrorIs(t, tenant.RevertMove("late"), authority.ErrInvalidState)
}

func TestFailedReverseJobDoesNotFailTheMove(t *testing.T) {
	t.Parallel()
	tenant := newReadyTenant(t)
	cutOver(t, tenant)
	assignJob(tenant)
	require.NoError(t, tenant.FinishJob(getLease(tenant), "disk full", nil))
	assignJob(tenant)
	require.False(t, tenant.IsDeletingRows())
	require.NoError(t, tenant.FinishJob(getLease(tenant), "", nil))
	require.Equal(t, cellshiftv1.Phase_PHASE_MOVED, tenant.Move.GetPhase())
	require.Empty(t, tenant.Move.GetError())
	require.Equal(t, "disk full", tenant.Move.GetReverse().GetError())
}

func TestDelayedPrepareStartsNoSecondAttempt(t *testing.T) {
	t.Parallel()
	tenant := newReadyTenant(t)
	request := &cellshiftv1.PrepareCutoverRequest{Lease: getLease(tenant)}
	require.NoError(t, tenant.PrepareCutover("request", request, true))
	require.ErrorIs(t, tenant.PrepareCutover("other", request, true), authority.ErrTryLater, "another request must not get the undecided attempt")
	require.NoError(t, tenant.DecideCutover(getLease(tenant), tenant.Attempt, false))
	require.NoError(t, tenant.ReportCompletion(tenant.Attempt, authority.Completion{}))
	require.NoError(t, tenant.PrepareCutover("request", request, true))
	require.False(t, tenant.GetRoute().GetBuffering())
	require.ErrorIs(t, tenant.PrepareCutover("next", request, false), authority.ErrTryLater, "outside the window")
}

// TestRandomTransitionsKeepTheInvariants applies every transition, with current and stale leases and attempts.
func TestRandomTransitionsKeepTheInvariants(t *testing.T) {
	t.Parallel()
	rapid.Check(t, func(t *rapid.T) {
		tenant := authority.Tenant{Key: "1"}.Clone()
		tenant.Claim("a")
		leases, decisions := []*cellshiftv1.JobLease{{}}, map[int64]bool{}
		for range 600 {
			next := tenant.Clone()
			lease := leases[max(0, len(leases)-1-rapid.IntRange(0, 4).Draw(t, "lease age")/3)]
			attempt := next.Attempt - int64(rapid.IntRange(0, 4).Draw(t, "attempt age")/3)
			isSet := rapid.Bool().Draw(t, "flag")
			var err error
			switch rapid.IntRange(0, 21).Draw(t, "transition") {
			case 0:
				err = next.StartMove("", rapid.SampledFrom([]string{"a", "b", "c"}).Draw(t, "target"), &cellshiftv1.MoveOptions{NoReverse: isSet})
			case 1, 2:
				assignJob(next)
				leases = append(leases, getLease(next))
			case 3, 4:
				err = next.PrepareCutover("", &cellshiftv1.PrepareCutoverRequest{Lease: lease}, true)
			case 5, 6:
				err = next.DecideCutover(lease, attempt, isSet)
				if err == nil {
					if first, isDecided := decisions[attempt]; isDecided {
						require.Equal(t, first, next.IsCommitted(attempt), "the first decision is final")
					}
					decisions[attempt] = next.IsCommitted(attempt)
				}
			case 7:
				next.AbortCutover(attempt)
			case 8:
				err = next.ReportCompletion(attempt, authority.Completion{})
			case 9:
				err = next.FinishJob(lease, map[bool]string{true: "failure"}[isSet], nil)
			case 10:
				err = next.AbortMove()
			case 11:
				err = next.RevertMove("")
			case 12:
				err = next.PurgeCopies()
			case 13:
				next.EndReverseJob(lease.GetJobId(), "")
			case 14:
				err = next.SetJobPhase(lease, cellshiftv1.Phase_PHASE_READY)
			case 15, 16:
				err = next.FinishCopyAudit(lease, &cellshiftv1.CopyAudit{Request: next.GetJobCopyAudit().GetRequest(), UnexplainedCount: map[bool]int64{true: 1}[isSet]})
			case 17:
				if isSet {
					_, err = next.ReportLostLedger(lease, authority.NewID())
				} else {
					err = next.RestartCopyAudit()
				}
			case 18:
				err = next.WaiveCopyAudits()
			case 19:
				if isSet && next.Cutover == nil {
					next.DropJob("restore")
				}
			case 20:
				next.RollBackCutover(attempt)
				if next.RolledBackAttempt == attempt {
					decisions[attempt] = false
				}
			case 21:
				next.CompleteCutover(attempt, authority.Completion{})
			}
			if err == nil {
				checkInvariants(t, tenant, next)
				tenant = next
			}
		}
	})
}

func checkInvariants(t *rapid.T, before, after authority.Tenant) {
	require.GreaterOrEqual(t, after.Generation, before.Generation)
	require.GreaterOrEqual(t, after.Attempt, before.Attempt)
	require.NotContains(t, after.RetainedCells, after.Cell)
	checkAuditInvariants(t, after)
	if after.Cell == before.Cell {
		require.Equal(t, before.Epoch, after.Epoch)
	} else {
		require.Equal(t, before.Epoch+1, after.Epoch)
		isRollback := after.Cutover.GetDecision() == authorityv1.Decision_DECISION_ROLLBACK
		expectedDecision := map[bool]authorityv1.Decision{true: authorityv1.Decision_DECISION_COMMIT}[isRollback]
		require.Equal(t, expectedDecision, before.Cutover.GetDecision())
		require.Equal(t, cellshiftv1.Phase_PHASE_CUTOVER, before.Move.GetPhase())
	}
	if before.Cutover != nil && after.Cutover != nil {
		require.Equal(t, getLease(before).String(), getLease(after).String(), "a job keeps its lease during an attempt")
		require.Equal(t, authorityv1.JobKind_JOB_KIND_FORWARD, after.Job.GetKind())
	}
	if job := after.Job; job != nil && after.Cutover.GetDecision() != authorityv1.Decision_DECISION_COMMIT {
		require.NotEqual(t, after.Cell, job.GetTarget(), "no job targets the owner")
		require.Equal(t, after.Cell, job.GetSource())
		pendingEpochs := map[authorityv1.Decision]int64{authorityv1.Decision_DECISION_ROLLBACK: 2}[after.Cutover.GetDecision()]
		require.Equal(t, after.Epoch, job.GetEpoch()+pendingEpochs)
	}
	if authority.IsActive(after.Move) && after.Move.GetPhase() != cellshiftv1.Phase_PHASE_QUEUED {
		require.NotNil(t, after.Job, "an unfinished move has a job")
	}
	if before.Job.GetKind() != after.Job.GetKind() && after.Job != nil && !authority.IsReplication(after.Job) {
		require.Nil(t, after.Job.GetMover(), "a cleanup gets a new lease")
	}
}

func TestExpiredRequestAllowsNoAttemptAndNoCommit(t *testing.T) {
	t.Parallel()
	tenant := newReadyTenant(t)
	require.NoError(t, tenant.RequestCutover(time.Hour))
	require.True(t, tenant.IsCutoverAllowed(false))
	require.False(t, tenant.HasLostCutoverPermission(false))

	require.NoError(t, tenant.RequestCutover(-time.Second))
	require.False(t, tenant.IsCutoverAllowed(false))
	require.True(t, tenant.HasLostCutoverPermission(false))
	require.False(t, tenant.HasLostCutoverPermission(true), "an automatic move needs no request in a window")
	tenant.Move.Options = &cellshiftv1.MoveOptions{Cutover: cellshiftv1.CutoverMode_CUTOVER_MODE_MANUAL}
	require.True(t, tenant.HasLostCutoverPermission(true))

	require.NoError(t, tenant.RequestCutover(0))
	require.True(t, tenant.IsCutoverAllowed(false))
}
