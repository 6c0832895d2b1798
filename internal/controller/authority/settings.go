package authority

import (
	"bytes"
	"context"
	"time"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/durationpb"

	authorityv1 "github.com/cellshift/cellshift/api/cellshift/authority/v1"
	cellshiftv1 "github.com/cellshift/cellshift/api/cellshift/v1"
	"github.com/cellshift/cellshift/internal/domain"
)

// ApplyDefaults returns stored with the default of each field that is zero.
func ApplyDefaults(stored *cellshiftv1.Settings) *cellshiftv1.Settings {
	settings := &cellshiftv1.Settings{
		MaxMoves: 64, MaxMovesPerSource: 32, MaxMovesPerTarget: 32, MaxReverseJobs: 32, WalBudgetBytes: 4 << 30,
	}
	proto.Merge(settings, stored)
	if settings.GetReverseDuration().AsDuration() == 0 {
		settings.ReverseDuration = durationpb.New(24 * time.Hour)
	}
	if settings.GetMaxPause().AsDuration() == 0 {
		settings.MaxPause = durationpb.New(domain.DefaultMaxPause)
	}
	if settings.GetCutoverHookTimeout().AsDuration() == 0 {
		settings.CutoverHookTimeout = durationpb.New(time.Hour)
	}
	return settings
}

// GetSettings returns the mirrored settings with their defaults.
func (s *Store) GetSettings() *cellshiftv1.Settings {
	return ApplyDefaults(s.Settings.Get())
}

// IDAllocationStore implements idrange.Store.
type IDAllocationStore struct{ Store *Store }

// Update replaces the ledger with the result of compute, by compare-and-swap.
func (l IDAllocationStore) Update(ctx context.Context, compute func(current []byte) ([]byte, error)) error {
	_, err := l.Store.IDAllocations.Update(ctx, func(ledger *authorityv1.Document) (err error) {
		ledger.Content, err = compute(bytes.Clone(ledger.GetContent()))
		return err
	})
	return err
}

// GetLimits returns a move's limits, with the fleet's WAL budget unless it has its own.
func (s *Store) GetLimits(move *cellshiftv1.Move) *cellshiftv1.Limits {
	limits := &cellshiftv1.Limits{WalBudgetBytes: s.GetSettings().GetWalBudgetBytes()}
	proto.Merge(limits, move.GetOptions().GetLimits())
	return limits
}
