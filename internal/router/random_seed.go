package router

import (
	"github.com/jackc/pgerrcode"

	"github.com/cellshift/cellshift/internal/router/sqlscan"
)

// recordSeed follows a transaction. A seed that the same transaction has used is taken to be for that transaction alone.
func (k *stateKeeper) recordSeed() {
	switch effects := k.transaction.effects; {
	case effects.Has(sqlscan.FlagSeedsRandom) && !effects.Has(sqlscan.FlagReadsRandom):
		k.seededBackend = k.backend
	case effects.Has(sqlscan.FlagSeedsRandom | sqlscan.FlagDeallocatesAll):
		k.seededBackend = nil
	}
}

// admitRandomRead fails the first call of random() after the loss of the seed. The server does not reveal its generator's state, so no other backend can get it.
func (k *stateKeeper) admitRandomRead() error {
	if k.seededBackend == nil || k.seededBackend == k.backend || k.transaction.effects.Has(sqlscan.FlagSeedsRandom) {
		return nil
	}
	failure := addHint(newError(pgerrcode.ObjectNotInPrerequisiteState, "the seed of random() was lost with the session's previous connection to a cell"),
		"Call setseed again, in the transaction that calls random().")
	err := k.failStatement(failure)
	if k.round.failure == failure {
		k.seededBackend = nil
	}
	return err
}
