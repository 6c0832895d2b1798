package authority

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/protobuf/proto"

	"github.com/cellshift/cellshift/internal/util/sliceutil"
)

const pageSize = 10000

// Record is a pointer to a generated message.
type Record = proto.Message

// Entry is one version of a record. Revision is 0 if the record does not exist.
type Entry[M Record] struct {
	Value                    M
	Revision, CreateRevision int64
	// ObserveTime is when this process received the version. See Store.GetAge.
	ObserveTime time.Time
}

// Guard makes a write depend on the revisions of other records. Equal guards compare as equal.
type Guard struct {
	key      string
	revision int64
	// isPrefix makes revision the upper limit for every record whose key starts with key.
	isPrefix bool
}

func listConditions(guards []Guard) []clientv3.Cmp {
	return sliceutil.Map(guards, func(guard Guard) clientv3.Cmp {
		if guard.isPrefix {
			return clientv3.Compare(clientv3.ModRevision(guard.key), "<", guard.revision+1).WithPrefix()
		}
		return clientv3.Compare(clientv3.ModRevision(guard.key), "=", guard.revision)
	})
}

// Table is a set of records of one type.
type Table[M Record] struct {
	// Changed is notified after each update of the mirror.
	Changed Signal

	store  *Store
	prefix string
	// getSideEffects returns further writes for the transaction that replaces previous with next.
	getSideEffects func(previous, next M) ([]clientv3.Op, error)

	mutex   sync.RWMutex
	entries map[string]Entry[M]

	observerMutex sync.Mutex
	observers     []func([]Change[M])
}

func newTable[M Record](store *Store, name string) *Table[M] {
	return &Table[M]{store: store, prefix: store.backend.Prefix + name + "/", entries: map[string]Entry[M]{}}
}

func newMirroredTable[M Record](store *Store, name string) *Table[M] {
	table := newTable[M](store, name)
	store.mirrors[name] = table
	return table
}

func newRecord[M Record]() M {
	var none M
	return none.ProtoReflect().New().Interface().(M) //nolint:forcetypeassert // New returns the receiver's type.
}

// NewGuard returns a guard that holds while the record has revision.
func (t *Table[M]) NewGuard(key string, revision int64) Guard {
	return Guard{key: t.prefix + key, revision: revision}
}

// newUnchangedGuard returns a guard that holds while no record is newer than revision. With 0, it holds while there is none.
func (t *Table[M]) newUnchangedGuard(revision int64) Guard {
	return Guard{key: t.prefix, revision: revision, isPrefix: true}
}

// Read is a linearizable read of one record.
func (t *Table[M]) Read(ctx context.Context, key string) (Entry[M], error) {
	response, err := t.store.getRange(ctx, t.prefix+key)
	if err != nil {
		return Entry[M]{}, err
	}
	return t.decodeFirst(response.Kvs)
}

// ReadAll is a linearizable read of every record.
func (t *Table[M]) ReadAll(ctx context.Context) (map[string]Entry[M], error) {
	return t.readAll(ctx, 0)
}

// ReadLast returns the count records with the greatest keys, in ascending order of key.
func (t *Table[M]) ReadLast(ctx context.Context, count int) ([]M, error) {
	start, err := t.findLast(ctx, count)
	if err != nil {
		return nil, err
	}
	response, err := t.store.getRange(ctx, start, clientv3.WithRange(clientv3.GetPrefixRangeEnd(t.prefix)))
	if err != nil {
		return nil, err
	}
	var records []M
	for _, pair := range response.Kvs[max(0, len(response.Kvs)-count):] {
		entry, err := t.decodeEntry(pair)
		if err != nil {
			return nil, err
		}
		records = append(records, entry.Value)
	}
	return records, nil
}

// ReadByID returns the last record whose key is a NewTimeKey of id. Its revision is 0 if there is none.
func (t *Table[M]) ReadByID(ctx context.Context, id string) (Entry[M], error) {
	response, err := t.store.getRange(ctx, t.prefix, clientv3.WithPrefix(), clientv3.WithKeysOnly())
	if err != nil {
		return Entry[M]{}, err
	}
	for _, pair := range slices.Backward(response.Kvs) {
		key := strings.TrimPrefix(string(pair.GetKey()), t.prefix)
		if _, keyID, _ := strings.Cut(key, "-"); keyID == id {
			return t.Read(ctx, key)
		}
	}
	return Entry[M]{}, nil
}

// Trim deletes all but the count records with the greatest keys.
func (t *Table[M]) Trim(ctx context.Context, count int) error {
	start, err := t.findLast(ctx, count)
	if err != nil || start == t.prefix {
		return err
	}
	return t.writeRecord(ctx, clientv3.OpDelete(t.prefix, clientv3.WithRange(start)))
}

// findLast returns an etcd key below which all but the last count records lie.
func (t *Table[M]) findLast(ctx context.Context, count int) (string, error) {
	response, err := t.store.getRange(ctx, t.prefix, clientv3.WithPrefix(), clientv3.WithKeysOnly())
	if err != nil || len(response.Kvs) <= count {
		return t.prefix, err
	}
	return string(response.Kvs[len(response.Kvs)-count].GetKey()), nil
}

// Update applies change to a copy of the record, or to an empty record if there is none, and
// stores the result by compare-and-swap. The outcome, an error of change included, is linearizable.
// change runs again after a conflict, possibly on a record that already has its effect.
// Update fails with ErrSuperseded if it would write and one of guards does not hold.
func (t *Table[M]) Update(ctx context.Context, key string, change func(M) error, guards ...Guard) (M, error) {
	var none M
	current, isLinearizable := t.GetEntry(key), false
	for {
		previous := current.Value
		if current.Revision == 0 {
			previous = newRecord[M]()
		}
		next := proto.CloneOf(previous)
		changeError := change(next)
		if changeError == nil && !proto.Equal(previous, next) {
			latest, isStored, err := t.swapRecord(ctx, key, current.Revision, previous, next, guards)
			if err != nil {
				return none, err
			}
			if isStored {
				return next, nil
			}
			if latest.Revision == current.Revision {
				return none, NewError(ErrSuperseded, "a record on which %q depends has changed", key)
			}
			current, isLinearizable = latest, true
			continue
		}
		if !isLinearizable {
			latest, err := t.Read(ctx, key)
			if err != nil {
				return none, err
			}
			if latest.Revision != current.Revision {
				current, isLinearizable = latest, true
				continue
			}
		}
		if changeError != nil {
			return none, changeError
		}
		return next, nil
	}
}

// swapRecord stores next if the record still has revision. Otherwise it returns the latest version.
func (t *Table[M]) swapRecord(ctx context.Context, key string, revision int64, previous, next M, guards []Guard) (latest Entry[M], isStored bool, err error) {
	put, err := t.newPut(key, next)
	if err != nil {
		return latest, false, err
	}
	writes := []clientv3.Op{put}
	if t.getSideEffects != nil {
		effects, err := t.getSideEffects(previous, next)
		if err != nil {
			return latest, false, err
		}
		writes = append(writes, effects...)
	}
	conditions := listConditions(append([]Guard{t.NewGuard(key, revision)}, guards...))
	response, err := t.store.commitTransaction(ctx, conditions, writes, clientv3.OpGet(t.prefix+key))
	if err != nil || response.Succeeded {
		return latest, err == nil, err
	}
	pairs := response.Responses[0].GetResponseRange().GetKvs()
	// An earlier try that timed out may have stored the value.
	isStored = len(pairs) > 0 && bytes.Equal(pairs[0].GetValue(), put.ValueBytes())
	latest, err = t.decodeFirst(pairs)
	return latest, isStored, err
}

// Put stores a record unconditionally. It is for records that have one writer, or no invariant.
func (t *Table[M]) Put(ctx context.Context, key string, value M) error {
	put, err := t.newPut(key, value)
	if err != nil {
		return err
	}
	return t.writeRecord(ctx, put)
}

// Delete removes a record, if each of guards holds.
func (t *Table[M]) Delete(ctx context.Context, key string, guards ...Guard) error {
	_, err := t.store.commitTransaction(ctx, listConditions(guards), []clientv3.Op{clientv3.OpDelete(t.prefix + key)})
	return err
}

func (t *Table[M]) writeRecord(ctx context.Context, operation clientv3.Op) error {
	_, err := t.store.commitTransaction(ctx, nil, []clientv3.Op{operation})
	return err
}

func (s *Store) commitTransaction(ctx context.Context, conditions []clientv3.Cmp, writes []clientv3.Op, otherwise ...clientv3.Op) (response *clientv3.TxnResponse, err error) {
	err = s.retryRequest(ctx, func(ctx context.Context) error {
		response, err = s.backend.Client.Txn(ctx).If(conditions...).Then(writes...).Else(otherwise...).Commit()
		return err
	})
	// The caller's next compare-and-swap then starts from the current version.
	if err == nil && response.Succeeded && s.revision.Load() > 0 {
		s.waitForRevision(ctx, response.Header.GetRevision())
	}
	return response, err
}

func (t *Table[M]) newPut(key string, value M) (clientv3.Op, error) {
	encoded, err := proto.MarshalOptions{Deterministic: true}.Marshal(value)
	if err != nil {
		return clientv3.Op{}, fmt.Errorf("encode record %q: %w", t.prefix+key, err)
	}
	return clientv3.OpPut(t.prefix+key, string(encoded)), nil
}

// readAll reads every record as of revision, or as of now if revision is 0.
func (t *Table[M]) readAll(ctx context.Context, revision int64) (map[string]Entry[M], error) {
	entries := map[string]Entry[M]{}
	for start := t.prefix; ; {
		response, err := t.store.getRange(ctx, start,
			clientv3.WithRange(clientv3.GetPrefixRangeEnd(t.prefix)), clientv3.WithLimit(pageSize), clientv3.WithRev(revision))
		if err != nil {
			return nil, err
		}
		for _, pair := range response.Kvs {
			entries[t.getKey(pair)], err = t.decodeEntry(pair)
			if err != nil {
				return nil, err
			}
		}
		if !response.More {
			return entries, nil
		}
		if revision == 0 {
			revision = response.Header.GetRevision()
		}
		start = string(response.Kvs[len(response.Kvs)-1].GetKey()) + "\x00"
	}
}

func (t *Table[M]) getKey(pair *mvccpb.KeyValue) string {
	return string(pair.GetKey()[len(t.prefix):])
}

func (t *Table[M]) decodeFirst(pairs []*mvccpb.KeyValue) (Entry[M], error) {
	if len(pairs) == 0 {
		return Entry[M]{}, nil
	}
	return t.decodeEntry(pairs[0])
}

func (t *Table[M]) decodeEntry(pair *mvccpb.KeyValue) (Entry[M], error) {
	value := newRecord[M]()
	if err := proto.Unmarshal(pair.GetValue(), value); err != nil {
		return Entry[M]{}, fmt.Errorf("decode record %q: %w", pair.GetKey(), err)
	}
	return Entry[M]{Value: value, Revision: pair.GetModRevision(), CreateRevision: pair.GetCreateRevision(), ObserveTime: time.Now()}, nil
}

// Singleton is a mirrored table with one record. Its methods are those of Table.
type Singleton[M Record] struct{ table *Table[M] }

func newSingleton[M Record](store *Store, name string) Singleton[M] {
	return Singleton[M]{table: newMirroredTable[M](store, name)}
}

// Get returns the mirrored record, or nil.
func (s Singleton[M]) Get() M { return s.table.Get("") }

// GetEntry returns the mirrored record with its revision.
func (s Singleton[M]) GetEntry() Entry[M] { return s.table.GetEntry("") }

// GetChangeChannel returns a channel that the next change of the mirrored record closes.
func (s Singleton[M]) GetChangeChannel() <-chan struct{} { return s.table.Changed.GetChannel() }

// NewGuard returns a guard that holds while the record has revision.
func (s Singleton[M]) NewGuard(revision int64) Guard { return s.table.NewGuard("", revision) }

// Read is a linearizable read.
func (s Singleton[M]) Read(ctx context.Context) (Entry[M], error) { return s.table.Read(ctx, "") }

// Put stores value unconditionally.
func (s Singleton[M]) Put(ctx context.Context, value M) error { return s.table.Put(ctx, "", value) }

// Update applies change by compare-and-swap.
func (s Singleton[M]) Update(ctx context.Context, change func(M) error, guards ...Guard) (M, error) {
	return s.table.Update(ctx, "", change, guards...)
}
