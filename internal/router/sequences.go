package router

import "github.com/jackc/pgerrcode"

func (k *stateKeeper) isSequenceReader() bool {
	return k.hasReadSequenceState || k.isApplicationIn(&k.router.sequenceReaders)
}

// checkSequenceRead precedes a statement that can call currval or lastval. It does not run where it could get another client's value.
func (k *stateKeeper) checkSequenceRead() error {
	if !k.hasReadSequenceState {
		k.addApplicationTo(&k.router.sequenceReaders)
	}
	k.hasReadSequenceState = true
	if !k.backend.HasInheritedSequenceState() {
		return nil
	}
	if err := k.receiveResponses(); err != nil {
		return err
	}
	if k.requestAttempt.isReplayable() {
		return k.scheduleRetry(retry{reason: retryWithSequenceReset})
	}
	failure := newError(pgerrcode.SerializationFailure, "currval and lastval are unavailable in this transaction, because its connection has kept the cached sequence values of another client")
	return k.failStatement(addHint(failure, "Retry the transaction. The router now resets the connections of this role and application_name."))
}
