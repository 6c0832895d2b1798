// Package testcluster runs a cluster of real processes for an end-to-end test.
//
// Methods fail the test on an error, so call them from the test's goroutine. The test
// also fails if a process logs a data race or a panic.
//
// Environment variables: CELLSHIFT_PG_BIN selects PostgreSQL, CELLSHIFT_TEST_BINARY
// names a prebuilt binary, and CELLSHIFT_TEST_LOGS is a directory that gets the
// complete logs of each failed test.
package testcluster

import (
	"context"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/cellshift/cellshift/internal/apiclient"
	"github.com/cellshift/cellshift/internal/local"
	"github.com/cellshift/cellshift/internal/local/pgtest"
	"github.com/cellshift/cellshift/internal/local/process"
)

// Timeout bounds each command and wait. It detects a hang and is not a latency limit.
const Timeout = 3 * time.Minute

const (
	logTailLineCount   = 25
	maxCrashReportSize = 6000
)

// injectedErrorPattern matches the start of the report that the failpoint job/fatal-error causes.
var injectedErrorPattern = regexp.MustCompile(`fatal error: sync: unlock of unlocked mutex\n\n(.+\n){1,12}.*\.injectDefects\(`)

var crashPattern = regexp.MustCompile(`(?m)^(WARNING: DATA RACE|panic: |fatal error: )|http2?: panic serving|msg="goroutine panicked"`)

// Option changes the default cluster: 3 controllers, 2 movers, 2 routers, and 2 cells without standbys.
type Option func(*local.Options)

// WithCells sets the number of cells.
func WithCells(cellCount int) Option {
	return func(options *local.Options) { options.Cells = cellCount }
}

// WithStandby gives each cell one standby.
func WithStandby(synchronous bool) Option {
	return func(options *local.Options) { options.Standbys, options.Synchronous = 1, synchronous }
}

// WithSingleNodes runs one controller, one mover and one router, which is the cheapest cluster.
func WithSingleNodes() Option {
	return func(options *local.Options) { options.Controllers, options.Movers, options.Routers = 1, 1, 1 }
}

// WithSetting overrides a PostgreSQL parameter on every server.
func WithSetting(name, value string) Option {
	return func(options *local.Options) { options.Settings[name] = value }
}

// WithArguments appends arguments to the command lines of a role.
func WithArguments(role local.Role, arguments ...string) Option {
	return func(options *local.Options) {
		options.Arguments[role] = append(options.Arguments[role], arguments...)
	}
}

// Cluster is a running cluster. The embedded cluster has the DSNs and the PostgreSQL servers.
type Cluster struct {
	*local.Cluster
	// API calls the controllers.
	API *apiclient.Client
	t   testing.TB
}

// Start returns a ready cluster with empty, unregistered cells. It is deleted when the test ends.
func Start(t testing.TB, changes ...Option) *Cluster {
	t.Helper()
	binary := GetBinary(t)
	AcquireClusterSlot(t)
	directory, err := os.MkdirTemp("", "cellshift-cluster-")
	require.NoError(t, err)
	t.Cleanup(func() { assert.NoError(t, os.RemoveAll(directory)) })

	options := local.GetDefaultOptions(directory)
	options.Executable, options.Settings = binary, pgtest.GetSettings(nil)
	options.Arguments = map[local.Role][]string{}
	for _, change := range changes {
		change(&options)
	}
	cluster := &Cluster{t: t}
	ctx, cancel := cluster.newContext()
	defer cancel()
	cluster.Cluster, err = local.Create(ctx, options)
	require.NoError(t, err)
	t.Cleanup(cluster.finishTest)
	cluster.API, err = apiclient.New(cluster.GetClientConfig())
	require.NoError(t, err)
	t.Cleanup(cluster.API.Close)
	return cluster
}

// ForTest returns the same cluster with methods that fail t, for use in a subtest.
func (c *Cluster) ForTest(t testing.TB) *Cluster {
	return &Cluster{Cluster: c.Cluster, API: c.API, t: t}
}

func (c *Cluster) newContext() (context.Context, context.CancelFunc) {
	return context.WithTimeout(context.Background(), Timeout)
}

// WaitUntil polls check until it succeeds, and fails the test with its last error after Timeout.
func (c *Cluster) WaitUntil(check func(context.Context) error) {
	c.t.Helper()
	c.runWithTimeout(func(ctx context.Context) error {
		return process.WaitUntil(ctx, func() error { return check(ctx) })
	})
}

func (c *Cluster) runWithTimeout(run func(context.Context) error) {
	c.t.Helper()
	ctx, cancel := c.newContext()
	defer cancel()
	require.NoError(c.t, run(ctx))
}

// ReadLog returns the complete log of the process with name.
func (c *Cluster) ReadLog(name string) string {
	c.t.Helper()
	content, err := os.ReadFile(c.GetProcess(name).LogFile)
	require.NoError(c.t, err)
	return string(content)
}

func (c *Cluster) finishTest() {
	ctx, cancel := c.newContext()
	defer cancel()
	defer func() { assert.NoError(c.t, c.Delete(ctx)) }()
	assert.NoError(c.t, c.Crash(ctx))
	for _, node := range c.Nodes {
		c.checkForCrash(node.Name, c.ReadLog(node.Name))
	}
	if !c.t.Failed() {
		return
	}
	// The movers' logs come first, because they explain most failures and a long report is cut.
	statuses := c.ListProcesses()
	isMover := func(status local.ProcessStatus) bool { return status.Role == local.RoleMover }
	movers := slices.DeleteFunc(slices.Clone(statuses), func(status local.ProcessStatus) bool { return !isMover(status) })
	for _, status := range append(movers, slices.DeleteFunc(statuses, isMover)...) {
		c.t.Logf("log of %s:\n%s", status.Name, c.GetProcess(status.Name).ReadLogTail(logTailLineCount))
		if root := os.Getenv("CELLSHIFT_TEST_LOGS"); root != "" {
			directory := filepath.Join(root, strings.ReplaceAll(c.t.Name(), "/", "-"))
			assert.NoError(c.t, os.MkdirAll(directory, 0o755))
			assert.NoError(c.t, os.WriteFile(filepath.Join(directory, status.Name+".log"), []byte(c.ReadLog(status.Name)), 0o600))
		}
	}
}

func (c *Cluster) checkForCrash(name, output string) {
	output = strings.ReplaceAll(output, `msg="goroutine panicked" cause=failpoint `, "")
	output = injectedErrorPattern.ReplaceAllString(output, "")
	if match := crashPattern.FindStringIndex(output); match != nil {
		report := output[match[0]:]
		c.t.Errorf("%s had a data race or a panic:\n%s", name, report[:min(len(report), maxCrashReportSize)])
	}
}
