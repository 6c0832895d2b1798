// Package presence tells operators which controllers, movers and routers run. No guarantee depends on it.
//
// A mover or router calls only one controller at a time. So each controller stores what it has heard, when that
// changes, and a reader merges the records. The authority's load therefore does not grow with the number of calls.
package presence

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/timestamppb"

	authorityv1 "github.com/cellshift/cellshift/api/cellshift/authority/v1"
	cellshiftv1 "github.com/cellshift/cellshift/api/cellshift/v1"
	"github.com/cellshift/cellshift/internal/controller/authority"
	"github.com/cellshift/cellshift/internal/util/buildinfo"
)

const (
	publishInterval = 2 * time.Second
	silenceTimeout  = 4 * publishInterval
	// retention is how long a process that is down stays listed.
	retention = time.Hour

	stateUp, stateDown, stateStopped = cellshiftv1.ProcessState_PROCESS_STATE_UP, cellshiftv1.ProcessState_PROCESS_STATE_DOWN, cellshiftv1.ProcessState_PROCESS_STATE_STOPPED
)

// Identity names a process.
type Identity struct {
	Role cellshiftv1.ProcessRole
	Name string
}

type contact struct {
	version    string
	time       time.Time
	isStopping bool
}

// Registry is one controller's part. It is safe for concurrent use.
type Registry struct {
	store *authority.Store
	name  string

	mutex    sync.Mutex
	contacts map[Identity]contact
}

// NewRegistry returns the registry of the controller called name.
func NewRegistry(store *authority.Store, name string) *Registry {
	return &Registry{store: store, name: name, contacts: map[Identity]contact{}}
}

// RecordCall notes a periodic call of a process. isStopping marks its last one.
func (r *Registry) RecordCall(identity Identity, version string, isStopping bool) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.contacts[identity] = contact{version, time.Now(), isStopping}
}

// Run stores this controller's records until ctx ends.
func (r *Registry) Run(ctx context.Context) {
	for isRunning := true; isRunning; isRunning = authority.Sleep(ctx, publishInterval) {
		err := r.store.Controllers.Put(ctx, r.name, &cellshiftv1.Process{
			Role: cellshiftv1.ProcessRole_PROCESS_ROLE_CONTROLLER, Name: r.name, Version: buildinfo.Get().String(), LastContactTime: timestamppb.Now(),
		})
		if report := r.newReport(); err == nil && !slices.EqualFunc(report.GetProcesses(), r.store.ProcessReports.Get(r.name).GetProcesses(), isEqual) {
			err = r.store.ProcessReports.Put(ctx, r.name, report)
		}
		for name, entry := range r.store.Controllers.List() {
			if r.store.GetAge(entry.ObserveTime) > retention {
				err = errors.Join(err, r.Forget(ctx, name))
			}
		}
		if err != nil {
			slog.Debug("the list of processes was not stored", "error", err)
		}
	}
}

func isEqual(a, b *cellshiftv1.Process) bool { return proto.Equal(a, b) }

func compareProcesses(a, b *cellshiftv1.Process) int {
	return cmp.Or(cmp.Compare(a.GetRole(), b.GetRole()), cmp.Compare(a.GetName(), b.GetName()))
}

func (r *Registry) newReport() *authorityv1.ProcessReport {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	maps.DeleteFunc(r.contacts, func(_ Identity, last contact) bool { return time.Since(last.time) > retention })
	report := &authorityv1.ProcessReport{}
	for identity, last := range r.contacts {
		process := &cellshiftv1.Process{Role: identity.Role, Name: identity.Name, Version: last.version, State: stateUp}
		switch {
		case last.isStopping:
			process.State, process.LastContactTime = stateStopped, timestamppb.New(last.time)
		case time.Since(last.time) > silenceTimeout:
			process.State, process.LastContactTime = stateDown, timestamppb.New(last.time)
		}
		report.Processes = append(report.Processes, process)
	}
	slices.SortFunc(report.Processes, compareProcesses)
	return report
}

// Forget deletes the records of the controller called name.
func (r *Registry) Forget(ctx context.Context, name string) error {
	return cmp.Or(r.store.ProcessReports.Delete(ctx, name), r.store.Controllers.Delete(ctx, name))
}

// IsDown reports whether the controller called name has a record that it no longer rewrites.
func (r *Registry) IsDown(name string) bool {
	entry := r.store.Controllers.GetEntry(name)
	return entry.Revision != 0 && r.store.GetAge(entry.ObserveTime) > silenceTimeout
}

// ListProcesses returns the latest state that any controller has of each process, without those that have stopped.
func (r *Registry) ListProcesses() []*cellshiftv1.Process {
	getTime := func(process *cellshiftv1.Process) time.Time {
		if process.GetState() == stateUp {
			return time.Now().Add(retention)
		}
		return process.GetLastContactTime().AsTime()
	}
	latest := map[Identity]*cellshiftv1.Process{}
	for name, entry := range r.store.Controllers.List() {
		controller := proto.CloneOf(entry.Value)
		controller.State, controller.LastContactTime = stateUp, nil
		for _, process := range append(proto.CloneOf(cmp.Or(r.store.ProcessReports.Get(name), &authorityv1.ProcessReport{})).GetProcesses(), controller) {
			if process.GetState() == stateUp && r.IsDown(name) {
				process.State, process.LastContactTime = stateDown, entry.Value.GetLastContactTime()
			}
			if identity := (Identity{process.GetRole(), process.GetName()}); latest[identity] == nil || getTime(process).After(getTime(latest[identity])) {
				latest[identity] = process
			}
		}
	}
	return slices.DeleteFunc(slices.SortedFunc(maps.Values(latest), compareProcesses), func(process *cellshiftv1.Process) bool { return process.GetState() == stateStopped })
}
