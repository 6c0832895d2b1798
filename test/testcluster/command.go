package testcluster

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"

	"github.com/stretchr/testify/require"

	cellshiftv1 "github.com/cellshift/cellshift/api/cellshift/v1"
	"github.com/cellshift/cellshift/internal/domain"
	"github.com/cellshift/cellshift/internal/local/pgtest"
)

// Result is the outcome of a command.
type Result struct {
	Stdout, Stderr string
	ExitCode       int
}

// NewCommand returns a cellshift command with the cluster's endpoints and token, not yet started.
func (c *Cluster) NewCommand(ctx context.Context, arguments ...string) *exec.Cmd {
	command := exec.CommandContext(ctx, c.Executable, arguments...)
	// By default the race detector delays every exit by one second.
	command.Env = append(c.GetClientEnvironment(), "GORACE=atexit_sleep_ms=0")
	return command
}

// Run runs a cellshift command to its end, whatever its exit code.
func (c *Cluster) Run(arguments ...string) Result {
	c.t.Helper()
	ctx, cancel := c.newContext()
	defer cancel()
	var stdout, stderr strings.Builder
	command := c.NewCommand(ctx, arguments...)
	command.Stdout, command.Stderr = &stdout, &stderr
	if err := command.Run(); !errors.As(err, new(*exec.ExitError)) {
		require.NoError(c.t, err)
	}
	require.NoError(c.t, ctx.Err(), "cellshift %q did not finish:\n%s%s", arguments, &stdout, &stderr)
	c.checkForCrash("the command", stderr.String())
	return Result{Stdout: stdout.String(), Stderr: stderr.String(), ExitCode: command.ProcessState.ExitCode()}
}

// MustRun runs a cellshift command that has to succeed, and returns its standard output.
func (c *Cluster) MustRun(arguments ...string) string {
	c.t.Helper()
	result := c.Run(arguments...)
	require.Zero(c.t, result.ExitCode, "cellshift %q failed:\n%s%s", arguments, result.Stdout, result.Stderr)
	return result.Stdout
}

// RunJSON is MustRun with --json, and parses the output.
func RunJSON[Output any](c *Cluster, arguments ...string) Output {
	c.t.Helper()
	text := c.MustRun(slices.Concat(arguments, []string{"--json"})...)
	var output Output
	require.NoError(c.t, json.Unmarshal([]byte(text), &output), "output of cellshift %q:\n%s", arguments, text)
	return output
}

// WriteFile creates a file that is deleted with the cluster, and returns its path.
func (c *Cluster) WriteFile(name, content string) string {
	c.t.Helper()
	path := filepath.Join(c.Directory, name)
	require.NoError(c.t, os.WriteFile(path, []byte(content), 0o600))
	return path
}

// ExecOnCells runs sql on every cell as the ordinary role.
func (c *Cluster) ExecOnCells(sql string) {
	c.t.Helper()
	for index := range c.Cells {
		pgtest.Exec(c.t, c.GetAppDSN(index+1), sql)
	}
}

// RegisterCells runs `tenancy apply` with the content tenancyFile, and `cell add` for cell-1, cell-2, ...
func (c *Cluster) RegisterCells(tenancyFile string) {
	c.t.Helper()
	c.MustRun("tenancy", "apply", c.WriteTenancyFile("tenancy.yaml", tenancyFile))
	for index := range c.Cells {
		c.MustRun("cell", "add", string(c.GetCellName(index+1)), "--dsn", string(c.GetAdminDSN(index+1)))
	}
}

// GetRoute returns the tenant's route.
func (c *Cluster) GetRoute(tenant domain.TenantKey) (route *cellshiftv1.Route) {
	c.t.Helper()
	c.runWithTimeout(func(ctx context.Context) error {
		response, err := c.API.Routes.GetRoute(ctx, &cellshiftv1.GetRouteRequest{Tenant: string(tenant)})
		route = response.GetRoute()
		return err
	})
	return route
}

// GetMove returns the tenant's latest move.
func (c *Cluster) GetMove(tenant domain.TenantKey) *cellshiftv1.Move {
	c.t.Helper()
	return c.WaitForMove(tenant, func(*cellshiftv1.Move) bool { return true })
}

// WaitForMove polls the tenant's latest move until isExpected returns true, and returns it.
func (c *Cluster) WaitForMove(tenant domain.TenantKey, isExpected func(*cellshiftv1.Move) bool) (move *cellshiftv1.Move) {
	c.t.Helper()
	c.WaitUntil(func(ctx context.Context) error {
		response, err := c.API.Operator.GetMove(ctx, &cellshiftv1.MoveRequest{Tenant: string(tenant)})
		if err == nil {
			move = response.GetMove()
			if isExpected(move) {
				return nil
			}
		}
		return errors.Join(err, fmt.Errorf("the move of tenant %s is %s, waiting for %q, with error %q",
			tenant, move.GetPhase(), move.GetWaitingFor(), move.GetError()))
	})
	return move
}

// WaitForPhase waits until the tenant's latest move is in phase. It fails at once if the move
// is aborted or has failed instead.
func (c *Cluster) WaitForPhase(tenant domain.TenantKey, phase cellshiftv1.Phase) *cellshiftv1.Move {
	c.t.Helper()
	finalPhases := []cellshiftv1.Phase{phase, cellshiftv1.Phase_PHASE_ABORTED, cellshiftv1.Phase_PHASE_FAILED}
	move := c.WaitForMove(tenant, func(move *cellshiftv1.Move) bool { return slices.Contains(finalPhases, move.GetPhase()) })
	require.Equal(c.t, phase.String(), move.GetPhase().String(), "error of the move: %s", move.GetError())
	return move
}
