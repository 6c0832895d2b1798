package pool

import (
	"log/slog"
	"maps"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cellshift/cellshift/internal/pg"
	"github.com/cellshift/cellshift/internal/router/sqlscan"
)

const (
	// catalogRefreshAge is the age at which a request starts a refresh, and catalogMaxAge that at which it also waits for it.
	catalogRefreshAge = time.Second
	catalogMaxAge     = 3 * time.Second
	// confirmedRefreshAge replaces catalogRefreshAge while the coordinator finds no change. It misses one that is undone between two samples.
	confirmedRefreshAge = 30 * time.Second
	// catalogWaitTimeout bounds that wait if an earlier result exists.
	catalogWaitTimeout = 250 * time.Millisecond
	// maxLearnedNameCount bounds the names of custom settings that a router collects from statements.
	maxLearnedNameCount = 500

	// isUnlistedSettingSQL is true if the setting in the column name exists, but not in pg_settings.
	isUnlistedSettingSQL = `'NO_SHOW_ALL' OPERATOR(pg_catalog.=) ANY (pg_catalog.pg_settings_get_flags(name))`
)

var (
	applicationObjectsSQL = "SET LOCAL search_path = pg_catalog; " + pg.ApplicationObjectsSQL
	// digestSQL returns a value that changes with the application's code, and one that changes when open backends become
	// obsolete: with the defaults of a new session, and with a new installation of the fence, whose types have new OIDs. The third is pg.TypeDigestSQL.
	digestSQL = "SET LOCAL search_path = pg_catalog; " + pg.FormatCodeDigestSQL("setrole IN (0, (SELECT oid FROM pg_roles WHERE rolname = session_user))")
	// codeSQL returns the name, language, text and immutability of all code that can create or name session state. Printing
	// an expression locks its table, so only those that call a relevant function are printed.
	codeSQL = applicationObjectsSQL + `, calls AS (SELECT ':funcid (' || string_agg(oid::text, '|') || ') ' AS pattern FROM pg_proc
			WHERE pronamespace = 'pg_catalog'::regnamespace AND proname ~ '^(set_config|current_setting|currval|lastval|pg_notify|query_to_xml.*|pg_(try_)?advisory_(xact_)?lock.*)$')
		SELECT proname::text, lanname::text, concat(prosrc, pg_get_function_sqlbody(routines.oid), ';', pg_get_expr(proargdefaults, 0)), provolatile = 'i'
			FROM routines JOIN pg_language ON pg_language.oid = prolang WHERE lanname NOT IN ('c', 'internal')
		UNION ALL SELECT '', 'sql', pg_get_ruledef(oid), false FROM rules, calls WHERE concat(ev_qual, ev_action) ~ pattern
		UNION ALL SELECT '', 'sql', concat(pg_get_expr(polqual, polrelid), ';', pg_get_expr(polwithcheck, polrelid)), false
			FROM policies, calls WHERE concat(polqual, polwithcheck) ~ pattern
		UNION ALL SELECT '', 'sql', pg_get_expr(adbin, adrelid), false FROM defaults, calls WHERE adbin::text ~ pattern
		UNION ALL SELECT '', 'sql', 'lastval()', false FROM sequence_reads
		UNION ALL SELECT DISTINCT '', '` + implicitCallMarker + `', proname::text, needs_write FROM implicit_calls
		UNION ALL SELECT '', '` + compiledFunctionMarker + `', proname::text, false FROM routines JOIN pg_language ON pg_language.oid = prolang
			WHERE lanname IN ('c', 'internal') AND proparallel <> 's' AND provolatile <> 'i' AND EXISTS (SELECT FROM cached_sequences)
		UNION ALL SELECT '', '` + cachedSequenceMarker + `', '', false WHERE EXISTS (SELECT FROM cached_sequences)
		UNION ALL SELECT '', '` + tenantSequenceMarker + `', description, false FROM tenant_sequence_pattern
		UNION ALL SELECT '', 'sql', 'SELECT last_value', false FROM tenant_sequence_pattern WHERE EXISTS (` + sequenceViewsSQL + `)
		UNION ALL SELECT '', '` + sequenceRelationMarker + `', concat(nspname, chr(1), relname), false FROM ` + sequenceRelationsSQL + `
		UNION ALL SELECT '', '` + writeRuleMarker + `', '', false WHERE EXISTS (SELECT FROM rules WHERE ev_type <> '1')
		UNION ALL SELECT '', '` + globalTableMarker + `', '', false FROM global_read_check
		UNION ALL SELECT '', '', name, false FROM pg_settings
			WHERE (context = 'user' OR name = 'session_replication_role') AND name NOT IN ('transaction_isolation', 'transaction_read_only', 'transaction_deferrable')`
)

// Risks are the kinds of session state that a statement can create without showing it in its text.
type Risks uint8

// Kinds of risk.
const (
	// RiskSettings is a session-level change of a setting or of the role.
	RiskSettings Risks = 1 << iota
	// RiskPinningState is state that cannot move to another backend.
	RiskPinningState
	allRisks = RiskSettings | RiskPinningState
)

// StateCatalog knows what session state the functions, views and policies of a cell can create.
// It selects the checks of a hand-over, which decide who keeps a backend. The reset does not depend on it.
type StateCatalog struct {
	group   *Group
	learned *SettingNames

	code   atomic.Pointer[codeSummary]
	checks atomic.Pointer[handOverChecks]
	// readAt is when the last finished refresh began, or nil if the catalog is known to have changed since.
	readAt atomic.Pointer[time.Time]
	// readVersion is the coordinator's last sample before the last successful refresh, or nil.
	readVersion atomic.Pointer[codeVersion]

	mutex sync.Mutex
	// refreshDone is nil unless a refresh is running.
	refreshDone       chan struct{}
	refreshStart      time.Time
	invalidationCount uint64
	defaultsDigest    string
	// initialVersion precedes the group's first backend. It is nil once the second refresh has compared it.
	initialVersion *codeVersion
	firstReadTime  time.Time
}

// handOverChecks are the statements for one codeSummary and one set of learned names.
type handOverChecks struct {
	code        *codeSummary
	learned     *nameSet
	customNames []string
	statements  [allRisks + 1]*Statement
	// fingerprint hashes the values of all known settings. It is nil if no code changes them, or if their names are unknown.
	fingerprint *Statement
}

// GetRisks returns the risks of the cell's code, as last read.
func (c *StateCatalog) GetRisks() Risks { return c.code.Load().risks }

// GetCallEffects returns the functions whose calls need the router's attention, by name.
func (c *StateCatalog) GetCallEffects() map[string]CallEffects { return c.code.Load().callEffects }

// GetImplicitEffects returns the Flags and ResetSettings of the code that a statement can run without naming it. mayWrite adds triggers and defaults.
func (c *StateCatalog) GetImplicitEffects(mayWrite bool) CallEffects {
	if mayWrite {
		return c.code.Load().writeEffects
	}
	return c.code.Load().readEffects
}

// HasFunction reports whether the cell has a function of that name, in another language than C.
func (c *StateCatalog) HasFunction(name string) bool { return c.code.Load().functionNames[name] }

// HasWriteRule reports whether the application has a rule on INSERT, UPDATE or DELETE.
func (c *StateCatalog) HasWriteRule() bool { return c.code.Load().hasWriteRule }

// HasGlobalTables reports whether the cell has global tables.
func (c *StateCatalog) HasGlobalTables() bool { return c.code.Load().hasGlobalTables }

// Invalidate makes the next Refresh read the catalog.
func (c *StateCatalog) Invalidate() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.invalidationCount++
	c.readAt.Store(nil)
}

// Refresh keeps the catalog current while it is in use. It blocks only after a time without calls.
func (c *StateCatalog) Refresh() { c.RefreshWithin(connectTimeout) }

// RefreshWithin returns false if Refresh would have blocked for longer than timeout.
func (c *StateCatalog) RefreshWithin(timeout time.Duration) bool {
	readAt := c.readAt.Load()
	if readAt != nil && c.isCurrent(time.Since(*readAt)) || c.group.primary.Load() == nil {
		return true
	}
	c.mutex.Lock()
	if c.refreshDone == nil {
		c.refreshDone, c.refreshStart = make(chan struct{}), time.Now()
		go c.runRefresh(c.refreshStart, c.invalidationCount)
	}
	done, deadline := c.refreshDone, c.refreshStart.Add(catalogWaitTimeout)
	if readAt == nil && c.code.Load() == unknownCode {
		deadline = c.refreshStart.Add(connectTimeout)
	}
	c.mutex.Unlock()
	if readAt == nil || time.Since(*readAt) > catalogMaxAge && !c.isConfirmed() {
		select {
		case <-done:
		case <-time.After(min(timeout, time.Until(deadline))):
			return time.Until(deadline) <= 0
		}
	}
	return true
}

// codeVersion is the coordinator's result of pg.ReadCodeVersion. It saves each router a query per second and role.
type codeVersion struct {
	hash int64
	// sampleTime is not after the sample.
	sampleTime time.Time
}

// isConfirmed reports that the coordinator has recently found no change since the last refresh.
func (c *StateCatalog) isConfirmed() bool {
	read, latest := c.readVersion.Load(), c.group.codeVersion.Load()
	return read != nil && read.hash == latest.hash && time.Since(latest.sampleTime) < catalogMaxAge
}

func (c *StateCatalog) isCurrent(readAge time.Duration) bool {
	return readAge < catalogRefreshAge || readAge < confirmedRefreshAge && c.isConfirmed()
}

func (c *StateCatalog) runRefresh(start time.Time, invalidationCount uint64) {
	version := c.group.codeVersion.Load()
	if err := c.readCatalog(); err != nil {
		slog.Debug("cannot read the catalog of a cell", "cell", c.group.Address.Name, "error", err)
		version = nil
	}
	c.readVersion.Store(version)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if invalidationCount == c.invalidationCount {
		c.readAt.Store(&start)
	}
	close(c.refreshDone)
	c.refreshDone = nil
}

// recordDefaults returns true if an open backend can have other defaults than those of digest. The first digest cannot show a
// change since the login of its own backend. Two equal samples of the coordinator can, which saves each router a login.
func (c *StateCatalog) recordDefaults(digest string) bool {
	previous, initial, latest := c.defaultsDigest, c.initialVersion, c.group.codeVersion.Load()
	c.defaultsDigest = digest
	if c.firstReadTime.IsZero() {
		c.firstReadTime = time.Now()
		return initial == nil
	}
	c.initialVersion = nil
	return digest != previous || initial != nil && (latest.hash != initial.hash || latest.sampleTime.Before(c.firstReadTime))
}

func (c *StateCatalog) readCatalog() error {
	digests, err := c.group.QueryPrimary(digestSQL)
	if err != nil {
		return err
	}
	codeDigest, defaultsDigest := digests[0][0], digests[0][1]
	if c.recordDefaults(defaultsDigest) {
		c.group.replaceBackends()
	}
	typesErr := c.group.Types.updateSnapshot(digests[0][2])
	if codeDigest == c.code.Load().digest {
		return typesErr
	}
	rows, err := c.group.QueryPrimary(codeSQL)
	if err != nil {
		c.code.Store(unknownCode)
		return err
	}
	c.code.Store(summarizeCode(codeDigest, rows))
	return typesErr
}

func (c *StateCatalog) getChecks() *handOverChecks {
	code, learned, previous := c.code.Load(), c.learned.names.Load(), c.checks.Load()
	if previous != nil && previous.code == code && previous.learned == learned {
		return previous
	}
	names := slices.Clone(code.customNames)
	if learned != nil {
		names = slices.AppendSeq(names, maps.Keys(*learned))
	}
	slices.Sort(names)
	names = slices.DeleteFunc(slices.Compact(names), func(name string) bool { return slices.Contains(guardSettings, name) })
	checks := &handOverChecks{code: code, learned: learned, customNames: names}
	// A custom setting that was never assigned and one that was reset must give the same result.
	fingerprintSQL := `SELECT pg_catalog.md5(pg_catalog.string_agg(CASE WHEN pg_catalog.current_setting(name, true) OPERATOR(pg_catalog.<>) ''
			THEN name OPERATOR(pg_catalog.||) pg_catalog.current_setting(name, true) END, '|'))
		FROM (SELECT pg_catalog.unnest(` + pg.QuoteLiteral("{"+strings.Join(append([]string{"role", "session_authorization"}, code.listedNames...), ",")+"}") + `::pg_catalog.text[])
		UNION ALL SELECT name FROM pg_catalog.unnest(` + EncodeTextArray(names) + `) AS name WHERE ` + isUnlistedSettingSQL + `) AS names (name)`
	if code != unknownCode && code.risks&RiskSettings != 0 {
		checks.fingerprint = NewInternalStatement(fingerprintSQL)
	}
	for risks := range checks.statements {
		checks.statements[risks] = newCheckStatement(Risks(risks), fingerprintSQL)
	}
	if !c.checks.CompareAndSwap(previous, checks) {
		return c.getChecks()
	}
	return checks
}

type nameSet map[string]bool

// SettingNames collects the names of custom settings that clients use. A function can compute a name that no code contains.
type SettingNames struct {
	mutex sync.Mutex
	names atomic.Pointer[nameSet]
}

// AddNames records those of names that are new. Every client's queries contain them, so it omits any that could make one fail.
func (n *SettingNames) AddNames(names []string) {
	for _, name := range names {
		if known := n.names.Load(); known == nil || !(*known)[name] && len(*known) < maxLearnedNameCount {
			n.addName(name)
		}
	}
}

// AddSettings records the names of the custom ones among settings.
func (n *SettingNames) AddSettings(settings *Settings) {
	for name := range settings.Values {
		n.AddNames(sqlscan.AppendSettingNames(nil, name))
	}
}

func (n *SettingNames) addName(name string) {
	if !sqlscan.IsPlainSettingName(name) {
		return
	}
	n.mutex.Lock()
	defer n.mutex.Unlock()
	extended := nameSet{strings.Clone(name): true}
	if known := n.names.Load(); known != nil {
		maps.Copy(extended, *known)
	}
	n.names.Store(&extended)
}
