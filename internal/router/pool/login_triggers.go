package pool

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"
	"unique"

	"golang.org/x/sync/singleflight"

	"github.com/cellshift/cellshift/internal/schema/cellcode"
	"github.com/cellshift/cellshift/internal/schema/sqlscan"
)

const (
	// maxLoginSampleCount bounds loginTriggers.samples.
	maxLoginSampleCount = 256
	// maxLoginReadCount bounds the concurrent connections for the samples with startup settings.
	maxLoginReadCount = 8

	loginSessionSQL = "SET LOCAL search_path = pg_catalog; "
)

// LoginState is what the application's login triggers leave in a new session. It is immutable.
type LoginState struct {
	settings map[string]string
	// usedNames are the custom settings that the triggers can read or assign.
	usedNames []string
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
	// readSlots has an element for each running read with startup settings. Its capacity is maxLoginReadCount.
	readSlots chan struct{}

	mutex sync.Mutex
	// samples are indexed by the key of the startup settings of their connection.
	samples map[unique.Handle[string]]loginSample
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

func (t *loginTriggers) findSample(startup *Settings) (loginSample, bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	sample, isFound := t.samples[startup.key]
	return sample, isFound
}

func (t *loginTriggers) storeSample(startup *Settings, sample loginSample) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.samples == nil {
		t.samples = map[unique.Handle[string]]loginSample{}
	}
	if len(t.samples) >= maxLoginSampleCount {
		maps.DeleteFunc(t.samples, func(key unique.Handle[string], _ loginSample) bool { return key != DefaultSettings.key })
	}
	t.samples[startup.key] = sample
}

// GetLoginState returns what the triggers leave in a session that begins with startup. The server shows the assignment of the role or of a
// custom setting only as a difference from its startup value, so each combination of the values that the triggers use needs a sample of its own.
func (g *Group) GetLoginState(startup *Settings) (LoginState, error) {
	if !g.loginTriggers.mayExist() {
		return LoginState{}, nil
	}
	defaultState, err := g.sampleLoginState(DefaultSettings)
	if err != nil {
		return LoginState{}, err
	}
	values := maps.Clone(startup.Values)
	maps.DeleteFunc(values, func(name, _ string) bool {
		return name != "role" && (!slices.Contains(defaultState.usedNames, name) || sqlscan.IsOwnSetting(name))
	})
	if len(values) > 0 {
		// If the server refuses a value, the client's hand-over reports that.
		if state, err := g.sampleLoginState(NewSettings(values)); err == nil {
			return state, nil
		}
	}
	return defaultState, nil
}

// sampleLoginState opens a connection with startup, at most once in loginValidity. If that fails, an earlier result applies.
func (g *Group) sampleLoginState(startup *Settings) (LoginState, error) {
	triggers := &g.loginTriggers
	version := triggers.version.Load()
	if last, isFound := triggers.findSample(startup); isFound && last.version == version && time.Since(last.endTime) < loginValidity {
		return last.state, nil
	}
	_, err, _ := triggers.reads.Do(startup.key.Value(), func() (any, error) {
		state, err := g.readLoginState(startup)
		if err == nil {
			triggers.storeSample(startup, loginSample{state: state, version: version, endTime: time.Now()})
		}
		return nil, err
	})
	last, isFound := triggers.findSample(startup)
	if !isFound {
		return LoginState{}, cmp.Or(err, ErrUnavailable)
	}
	return last.state, nil
}

func (g *Group) readLoginState(startup *Settings) (LoginState, error) {
	primary, err := g.GetPrimary()
	if err != nil {
		return LoginState{}, err
	}
	// An earlier refresh has read nothing if it preceded the discovery of the primary.
	if g.Catalog.Refresh(); !g.loginTriggers.mayExist() {
		return LoginState{}, nil
	}
	if startup != DefaultSettings {
		g.loginTriggers.readSlots <- struct{}{}
		defer func() { <-g.loginTriggers.readSlots }()
	}
	backend, err := primary.logInWith(startup)
	if err != nil {
		return LoginState{}, err
	}
	defer func() { _ = backend.Close() }() // It has no transaction.
	state, err := backend.readTriggerState(&g.Catalog, startup)
	if err != nil {
		return LoginState{}, fmt.Errorf("read the session state of the login triggers: %w", err)
	}
	return state, nil
}

// logInWith is logIn with startup parameters. Their refusal says nothing about the role's other logins, so it is not recorded.
func (c *connector) logInWith(startup *Settings) (*Backend, error) {
	if startup == DefaultSettings {
		return c.logIn()
	}
	target := c.target
	target.omitsDefaultRole, target.startupValues = c.login.isGuardedRole.Load(), startup.Values
	return openBackend(c.ctx, target)
}

// readTriggerState examines a new backend. The server lists no custom setting, so it asks for those of catalog, of startup and of the triggers' text.
func (b *Backend) readTriggerState(catalog *StateCatalog, startup *Settings) (state LoginState, err error) {
	sources, err := b.Query(loginSessionSQL + "SELECT pg_get_functiondef(evtfoid) FROM " + cellcode.LoginTriggersSQL)
	if err != nil || len(sources) == 0 {
		return state, err
	}
	checks := catalog.getChecks()
	for _, source := range sources {
		state.usedNames = sqlscan.AppendSettingNames(state.usedNames, source[0])
		_, body, _ := strings.Cut(source[0], "\nAS ")
		// The body is a dollar-quoted constant.
		if slices.ContainsFunc(sqlscan.ListStrings(body, false), func(code string) bool {
			functions, _ := sqlscan.ListCalls(code)
			return slices.ContainsFunc(functions, catalog.HasFunction)
		}) {
			state.usedNames = append(state.usedNames, checks.code.CustomNames...)
		}
	}
	customNames := slices.AppendSeq(slices.Concat(checks.customNames, state.usedNames), maps.Keys(startup.Values))
	customNames = slices.DeleteFunc(customNames, func(name string) bool { return !sqlscan.IsPlainSettingName(name) })
	settings, privileges, err := b.readSettings(b.Query, "", nil, customNames)
	if err != nil {
		return state, err
	}
	// A SECURITY DEFINER trigger can assign settings that would fail every hand-over. The loss of session_replication_role would change what writes do.
	maps.DeleteFunc(settings, func(name, _ string) bool { return privileges[name] != "" && name != "session_replication_role" })
	state.settings = settings
	for name := range settings {
		state.usedNames = sqlscan.AppendSettingNames(state.usedNames, name)
	}
	b.ExpectSessionLock()
	state.HasPinningState, err = b.HasPinningState()
	return state, err
}
