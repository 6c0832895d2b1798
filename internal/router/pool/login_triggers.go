package pool

import (
	"fmt"
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"github.com/jackc/pgerrcode"
	"golang.org/x/sync/singleflight"

	"github.com/cellshift/cellshift/internal/pg"
	"github.com/cellshift/cellshift/internal/schema/cellcode"
	"github.com/cellshift/cellshift/internal/schema/sqlscan"
)

const (
	loginSessionSQL = "SET LOCAL search_path = pg_catalog; "
	// privilegedSettingsSQL lists the settings that a SECURITY DEFINER trigger has assigned, and that would fail every hand-over.
	// It omits session_replication_role, whose loss would change what writes do.
	privilegedSettingsSQL = `SELECT lower(name) FROM pg_settings
		WHERE source = 'session' AND context <> 'user' AND name <> 'session_replication_role' AND NOT has_parameter_privilege(session_user, name, 'SET')`
)

// LoginState is what the application's login triggers leave in a new session. It is immutable.
type LoginState struct {
	settings map[string]string
	// HasPinningState means that they also create state which cannot follow a client to another backend.
	HasPinningState bool
}

// ApplyTo returns the settings with which a session begins. The triggers run after the startup parameters have been assigned.
func (s LoginState) ApplyTo(startup *Settings) *Settings {
	if len(s.settings) == 0 {
		return startup
	}
	values := map[string]string{}
	maps.Copy(values, startup.Values)
	maps.Copy(values, s.settings)
	return NewSettings(values)
}

// loginTriggers caches the LoginState of a group.
type loginTriggers struct {
	// exist is nil until the catalog has been read.
	exist atomic.Pointer[bool]
	// version advances when the triggers can have changed.
	version atomic.Uint64
	reads   singleflight.Group
	last    atomic.Pointer[loginSample]
}

type loginSample struct {
	state   LoginState
	version uint64
	endTime time.Time
}

func (t *loginTriggers) mayExist() bool {
	exist := t.exist.Load()
	return exist == nil || *exist
}

// GetLoginState opens a connection if the cell can have a login trigger, at most once in loginValidity. If that fails, an earlier result applies.
func (g *Group) GetLoginState() (LoginState, error) {
	triggers := &g.loginTriggers
	if !triggers.mayExist() {
		return LoginState{}, nil
	}
	last, version := triggers.last.Load(), triggers.version.Load()
	if last != nil && last.version == version && time.Since(last.endTime) < loginValidity {
		return last.state, nil
	}
	_, err, _ := triggers.reads.Do("", func() (any, error) {
		state, err := g.readLoginState()
		if err == nil {
			triggers.last.Store(&loginSample{state: state, version: version, endTime: time.Now()})
		}
		return nil, err
	})
	if last = triggers.last.Load(); last == nil {
		return LoginState{}, err
	}
	return last.state, nil
}

func (g *Group) readLoginState() (LoginState, error) {
	primary, err := g.GetPrimary()
	if err != nil {
		return LoginState{}, err
	}
	// An earlier refresh has read nothing if it preceded the discovery of the primary.
	if g.Catalog.Refresh(); !g.loginTriggers.mayExist() {
		return LoginState{}, nil
	}
	backend, err := primary.logIn()
	if err != nil {
		return LoginState{}, err
	}
	defer func() { _ = backend.Close() }() // It has no transaction.
	state, err := backend.readTriggerState(g.Catalog.getChecks().customNames)
	if err != nil {
		return LoginState{}, fmt.Errorf("read the session state of the login triggers: %w", err)
	}
	return state, nil
}

// readTriggerState examines a new backend. The server lists no custom setting, so it asks for customNames and for those in the triggers' text if its role can read that.
func (b *Backend) readTriggerState(customNames []string) (state LoginState, err error) {
	sources, err := b.Query(loginSessionSQL + "SELECT prosrc FROM pg_proc WHERE oid IN (SELECT evtfoid FROM " + cellcode.LoginTriggersSQL + ")")
	if !pg.HasCode(err, pgerrcode.InsufficientPrivilege) && (err != nil || len(sources) == 0) {
		return state, err
	}
	customNames = slices.Clone(customNames)
	for _, source := range sources {
		customNames = sqlscan.AppendSettingNames(customNames, source[0])
	}
	customNames = slices.DeleteFunc(customNames, func(name string) bool { return !sqlscan.IsPlainSettingName(name) })
	if state.settings, err = b.readSettings(b.Query, "", nil, customNames); err != nil {
		return state, err
	}
	privileged, err := b.Query(loginSessionSQL + privilegedSettingsSQL)
	if err != nil {
		return state, err
	}
	for _, row := range privileged {
		delete(state.settings, row[0])
	}
	b.ExpectSessionLock()
	state.HasPinningState, err = b.HasPinningState()
	return state, err
}
