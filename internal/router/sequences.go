package router

import (
	"strings"
	"sync"
	"sync/atomic"
	"unicode"

	"github.com/jackc/pgerrcode"
)

// maxSequenceReaderCount bounds sequenceReaders. Beyond it, every application counts as a reader.
const maxSequenceReaderCount = 1000

// application identifies the clients that probably run the same code.
type application struct {
	role string
	// name is application_name without its digits, which are often a process ID or a host's number.
	name string
}

// sequenceReaders are the applications that have called currval or lastval. The zero value is empty.
type sequenceReaders struct {
	applications sync.Map
	count        atomic.Int64
}

func (k *stateKeeper) getApplication() application {
	return application{k.user.Name, strings.Map(func(character rune) rune {
		if unicode.IsDigit(character) {
			return -1
		}
		return character
	}, k.settings.current.Values["application_name"])}
}

func (k *stateKeeper) isSequenceReader() bool {
	readers := &k.router.sequenceReaders
	if count := readers.count.Load(); k.hasReadSequenceState || count == 0 || count >= maxSequenceReaderCount {
		return k.hasReadSequenceState || count > 0
	}
	_, isKnown := readers.applications.Load(k.getApplication())
	return isKnown
}

// admitSequenceRead precedes a statement that can call currval or lastval. It does not run where it could get another client's value.
func (k *stateKeeper) admitSequenceRead() error {
	if readers := &k.router.sequenceReaders; !k.hasReadSequenceState && readers.count.Load() < maxSequenceReaderCount {
		if _, isKnown := readers.applications.LoadOrStore(k.getApplication(), true); !isKnown {
			readers.count.Add(1)
		}
	}
	k.hasReadSequenceState = true
	if !k.backend.HasInheritedSequenceState() {
		return nil
	}
	if err := k.receiveResponses(); err != nil {
		return err
	}
	if k.round.isReplayable {
		return k.scheduleRetry(retry{reason: retryWithSequenceReset})
	}
	failure := newError(pgerrcode.SerializationFailure, "currval and lastval are unavailable in this transaction, because its connection has kept the cached sequence values of another client")
	return k.failStatement(addHint(failure, "Retry the transaction. The router now resets the connections of this role and application_name."))
}
