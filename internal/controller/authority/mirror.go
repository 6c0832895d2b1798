package authority

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"strings"
	"time"

	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"
)

// mirrorLagTimeout bounds how long a write waits to become visible in the mirror.
const mirrorLagTimeout = 20 * time.Millisecond

// mirroredTable is the part of a Table that does not depend on its record type.
type mirroredTable interface {
	loadRecords(ctx context.Context, revision int64) error
	applyRecords(pairs []*mvccpb.KeyValue) error
}

// Change is one update of the mirror. Current.Revision is 0 for a deletion, and Previous.Revision for a creation.
type Change[M Record] struct {
	Key               string
	Previous, Current Entry[M]
}

// Synchronize returns when the mirror holds every write that was acknowledged before the call.
func (s *Store) Synchronize(ctx context.Context) error {
	revision, err := s.readRevision(ctx)
	if err != nil {
		return err
	}
	for start := time.Now(); !s.waitForRevision(ctx, revision); {
		if ctx.Err() != nil {
			return ctx.Err()
		}
		if time.Since(start) > requestTimeout {
			return fmt.Errorf("%w: the mirror is at revision %d, expected %d", ErrUnavailable, s.revision.Load(), revision)
		}
		// In a shared etcd the revision also advances through keys that are not watched.
		_ = s.backend.Client.RequestProgress(ctx) // The loop repeats a failed request.
	}
	return nil
}

func (s *Store) readRevision(ctx context.Context) (int64, error) {
	response, err := s.getRange(ctx, s.backend.Prefix, clientv3.WithCountOnly())
	if err != nil {
		return 0, err
	}
	return response.Header.GetRevision(), nil
}

func (s *Store) getRange(ctx context.Context, key string, options ...clientv3.OpOption) (response *clientv3.GetResponse, err error) {
	err = s.retryRequest(ctx, func(ctx context.Context) error {
		response, err = s.backend.Client.Get(ctx, key, options...)
		return err
	})
	return response, err
}

func (s *Store) waitForRevision(ctx context.Context, revision int64) bool {
	deadline := time.Now().Add(mirrorLagTimeout)
	for {
		advanced := s.advanced.GetChannel()
		if s.revision.Load() >= revision {
			return true
		}
		if remaining := time.Until(deadline); remaining <= 0 || !Wait(ctx, advanced, remaining) {
			return false
		}
	}
}

func (s *Store) loadMirror(ctx context.Context) error {
	revision, err := s.readRevision(ctx)
	if err != nil {
		return err
	}
	for _, table := range s.mirrors {
		if err := table.loadRecords(ctx, revision); err != nil {
			return err
		}
	}
	s.setRevision(revision)
	return nil
}

func (s *Store) setRevision(revision int64) {
	s.revision.Store(revision)
	s.advanced.Notify()
}

func (s *Store) followChanges(ctx context.Context) {
	for {
		err := s.watchChanges(ctx)
		for err != nil {
			if !Sleep(ctx, probeInterval) {
				return
			}
			slog.Warn("reloading the authority's records", "cause", err)
			err = s.loadMirror(ctx)
		}
	}
}

func (s *Store) watchChanges(ctx context.Context) error {
	// A member that is cut off from its quorum would otherwise keep the watch open, and send nothing.
	ctx, cancel := context.WithCancel(clientv3.WithRequireLeader(ctx))
	defer cancel()
	responses := s.backend.Client.Watch(ctx, s.backend.Prefix, clientv3.WithPrefix(), clientv3.WithRev(s.revision.Load()+1))
	for response := range responses {
		if err := response.Err(); err != nil {
			return err
		}
		if response.IsProgressNotify() {
			s.setRevision(max(s.revision.Load(), response.Header.GetRevision()))
		} else if err := s.applyEvents(response.Events); err != nil {
			return err
		}
	}
	return errors.New("the watch was closed")
}

// applyEvents passes each run of events of one table to that table, in order of revision.
func (s *Store) applyEvents(events []*clientv3.Event) error {
	var pairs []*mvccpb.KeyValue
	for index, event := range events {
		pairs = append(pairs, event.Kv)
		name := s.getTableName(event)
		if index+1 < len(events) && s.getTableName(events[index+1]) == name {
			continue
		}
		if table := s.mirrors[name]; table != nil {
			if err := table.applyRecords(pairs); err != nil {
				return err
			}
		}
		pairs = nil
	}
	if len(events) > 0 {
		s.setRevision(events[len(events)-1].Kv.GetModRevision())
	}
	return nil
}

func (s *Store) getTableName(event *clientv3.Event) string {
	name, _, _ := strings.Cut(string(event.Kv.GetKey()[len(s.backend.Prefix):]), "/")
	return name
}

// Get returns the mirrored record, or nil. The caller must not modify it.
func (t *Table[M]) Get(key string) M {
	return t.GetEntry(key).Value
}

// GetEntry is Get with the record's revision, which is 0 if there is none.
func (t *Table[M]) GetEntry(key string) Entry[M] {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	return t.entries[key]
}

// List returns the mirrored entries by key.
func (t *Table[M]) List() map[string]Entry[M] {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	return maps.Clone(t.entries)
}

// Observe calls observer with the current records, and then with each batch of changes,
// one call at a time. The observer delays the mirror, so it must not block.
func (t *Table[M]) Observe(observer func([]Change[M])) {
	t.observerMutex.Lock()
	defer t.observerMutex.Unlock()
	t.observers = append(t.observers, observer)
	var changes []Change[M]
	for key, entry := range t.List() {
		changes = append(changes, Change[M]{Key: key, Current: entry})
	}
	observer(changes)
}

func (t *Table[M]) loadRecords(ctx context.Context, revision int64) error {
	entries, err := t.readAll(ctx, revision)
	if err != nil {
		return err
	}
	var changes []Change[M]
	for key := range t.List() {
		if _, exists := entries[key]; !exists {
			changes = append(changes, Change[M]{Key: key})
		}
	}
	for key, entry := range entries {
		if t.GetEntry(key).Revision != entry.Revision {
			changes = append(changes, Change[M]{Key: key, Current: entry})
		}
	}
	t.applyChanges(changes)
	return nil
}

func (t *Table[M]) applyRecords(pairs []*mvccpb.KeyValue) error {
	changes := make([]Change[M], len(pairs))
	for index, pair := range pairs {
		changes[index].Key = t.getKey(pair)
		if isDeleted := pair.GetVersion() == 0; isDeleted {
			continue
		}
		var err error
		changes[index].Current, err = t.decodeEntry(pair)
		if err != nil {
			return err
		}
	}
	t.applyChanges(changes)
	return nil
}

func (t *Table[M]) applyChanges(changes []Change[M]) {
	t.observerMutex.Lock()
	defer t.observerMutex.Unlock()
	t.mutex.Lock()
	for index, change := range changes {
		changes[index].Previous = t.entries[change.Key]
		if change.Current.Revision == 0 {
			delete(t.entries, change.Key)
		} else {
			t.entries[change.Key] = change.Current
		}
	}
	t.mutex.Unlock()
	for _, observer := range t.observers {
		observer(changes)
	}
	t.Changed.Notify()
}
