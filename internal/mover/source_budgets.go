package mover

import (
	"context"
	"fmt"
	"time"

	"github.com/jackc/pgx/v5"

	cellshiftv1 "github.com/cellshift/cellshift/api/cellshift/v1"
	"github.com/cellshift/cellshift/internal/cell/changelog"
	"github.com/cellshift/cellshift/internal/cell/fence"
	"github.com/cellshift/cellshift/internal/mover/delay"
	"github.com/cellshift/cellshift/internal/pg"
	"github.com/cellshift/cellshift/internal/util/failpoint"
	"github.com/cellshift/cellshift/internal/util/textformat"
)

const (
	budgetCheckInterval = time.Second
	// The transaction that holds the slot is named, and can be cancelled, from these fractions of the WAL budget.
	slotWarningFraction, slotCancellationFraction = 1.0 / 4, 2.0 / 3
	// minSpoolBudgetBytes applies if the WAL budget is lower.
	minSpoolBudgetBytes = 1 << 30
	// spoolCheckDutyFactor is the ratio of the time between two checks of the spool to the duration of one.
	spoolCheckDutyFactor = 20
)

// watchSlotHolder names the open transaction for which the slot would be dropped at its budget, and applies --cancel-writers-after to it. It returns when ctx ends.
func (job *job) watchSlotHolder(ctx context.Context, reader *changelog.Reader) {
	defer job.status.SetSlotWait("")
	// While cancellation is nil, the limiter only measures how long a transaction has held the slot.
	var cancellation *cellshiftv1.Replication
	limiter := &delay.Limiter{Logger: job.logger, GetSpecification: func() *cellshiftv1.Replication { return cancellation }}
	var previousIdentifier, loggedIdentifier string
	for pg.Sleep(ctx, budgetCheckInterval) == nil {
		current, description := job.assignment.Load(), ""
		budgetBytes := current.GetLimits().GetWalBudgetBytes()
		usedFraction := float64(reader.GetRetainedWAL()) / float64(budgetBytes)
		if budgetBytes > 0 && usedFraction >= slotWarningFraction {
			err := reader.UseSlotHolder(ctx, func(conn *pgx.Conn, holder fence.Transaction) error {
				if holder.Identifier != previousIdentifier { // On a busy cell, some short transaction is always the oldest.
					previousIdentifier = holder.Identifier
					return nil
				}
				description = fmt.Sprintf("the end of a write that keeps %s from releasing WAL: the slot has %.0f%% of its budget of %s, beyond which it is dropped and the copy is verified again. That is the %s",
					current.GetSource().GetName(), 100*usedFraction, textformat.FormatBytes(budgetBytes), fence.AddRemedy(holder.Description))
				if holder.Identifier != loggedIdentifier {
					loggedIdentifier = holder.Identifier
					job.logger.Warn("an open transaction holds the replication slot, which is dropped at its WAL budget", "transaction", holder.Description, "budget_bytes", budgetBytes)
				}
				cancellation = nil
				if (usedFraction >= slotCancellationFraction || failpoint.IsEnabled("slot/cancel-holder-early")) && !current.GetPaused() {
					cancellation = current.GetReplication()
				}
				return limiter.CancelBlocker(ctx, conn, holder)
			})
			if err != nil && ctx.Err() == nil {
				job.logger.Debug("the holder of the replication slot is unknown", "error", err)
			}
		}
		job.status.SetSlotWait(description)
	}
}

// limitSpool must be called only while the job applies no changes. It does nothing if it has run recently.
func (job *job) limitSpool(ctx context.Context, reader *changelog.Reader) {
	start := time.Now()
	if start.Before(job.nextSpoolCheckAt) {
		return
	}
	budgetBytes := max(minSpoolBudgetBytes, job.assignment.Load().GetLimits().GetWalBudgetBytes())
	if failpoint.IsEnabled("spool/reduce-budget") {
		budgetBytes = 1
	}
	isDiscarded, err := reader.DiscardLargeSpool(ctx, job.lease, budgetBytes)
	if isDiscarded {
		job.logger.Warn("discarded the spool at its budget; the copy will be verified again", "budget_bytes", budgetBytes)
	} else if err != nil && ctx.Err() == nil {
		job.logger.Warn("the spool's budget was not applied", "error", err)
	}
	job.nextSpoolCheckAt = time.Now().Add(spoolCheckDutyFactor * time.Since(start))
}

// limitSpoolDuring runs limitSpool periodically while wait runs.
func (job *job) limitSpoolDuring(ctx context.Context, reader *changelog.Reader, wait func() error) error {
	defer runInBackground(ctx, func(ctx context.Context) {
		for pg.Sleep(ctx, budgetCheckInterval) == nil {
			job.limitSpool(ctx, reader)
		}
	})()
	return wait()
}

// runInBackground runs work on another goroutine. The result cancels it, and waits for its end.
func runInBackground(ctx context.Context, work func(context.Context)) (stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	ended := make(chan struct{})
	go func() {
		defer close(ended)
		work(ctx)
	}()
	return func() {
		cancel()
		<-ended
	}
}
