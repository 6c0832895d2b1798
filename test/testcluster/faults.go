package testcluster

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"syscall"

	"github.com/stretchr/testify/require"

	cellshiftv1 "github.com/cellshift/cellshift/api/cellshift/v1"
	"github.com/cellshift/cellshift/internal/local"
	"github.com/cellshift/cellshift/internal/local/process"
	"github.com/cellshift/cellshift/internal/util/failpoint"
)

var failpointClient = &http.Client{Transport: &http.Transport{DisableKeepAlives: true}}

// GetNode returns the controller, mover or router with name, such as "mover-1".
func (c *Cluster) GetNode(name string) *local.Node {
	c.t.Helper()
	index := slices.IndexFunc(c.Nodes, func(node *local.Node) bool { return node.Name == name })
	require.NotEqual(c.t, -1, index, "the cluster has no node %q", name)
	return c.Nodes[index]
}

func (c *Cluster) getKnownProcess(name string) process.Handle {
	c.t.Helper()
	handle := c.GetProcess(name)
	require.FileExists(c.t, handle.PIDFile, "the cluster has no process %q", name)
	return handle
}

// Kill sends SIGKILL to a process, such as "mover-1" or "cell-2", and waits for its exit.
func (c *Cluster) Kill(name string) {
	c.t.Helper()
	c.runWithTimeout(c.getKnownProcess(name).Kill)
}

// WaitForExit waits until a process has ended, for example at a failpoint.
func (c *Cluster) WaitForExit(name string) {
	c.t.Helper()
	c.runWithTimeout(c.getKnownProcess(name).WaitForExit)
}

// Suspend sends SIGSTOP to a process and its children.
func (c *Cluster) Suspend(name string) {
	c.t.Helper()
	require.NoError(c.t, c.getKnownProcess(name).SignalTree(syscall.SIGSTOP))
}

// Resume sends SIGCONT to a process and its children.
func (c *Cluster) Resume(name string) {
	c.t.Helper()
	require.NoError(c.t, c.getKnownProcess(name).SignalTree(syscall.SIGCONT))
}

// Restart kills a controller, mover or router if it is running, starts it and waits until it is ready.
func (c *Cluster) Restart(name string) {
	c.t.Helper()
	c.Kill(name)
	node := c.GetNode(name)
	c.runWithTimeout(func(ctx context.Context) error { return c.StartNode(ctx, node) })
}

// StartAll starts every process that is not running, and waits until all are ready.
func (c *Cluster) StartAll() {
	c.t.Helper()
	c.runWithTimeout(c.Start)
}

// FailOver crashes the primary of a cell, promotes a standby, and attaches the old primary as a standby.
func (c *Cluster) FailOver(cellNumber int) {
	c.t.Helper()
	c.runWithTimeout(func(ctx context.Context) error {
		group := c.Cells[cellNumber-1]
		if _, err := group.Promote(ctx); err != nil {
			return err
		}
		// A clock jump makes the server end pg_basebackup with a replication timeout.
		return process.WaitUntil(ctx, func() error { return group.Reattach(ctx) })
	})
}

// GetLeader returns the name of the controller that leads the authority.
func (c *Cluster) GetLeader() (name string) {
	c.t.Helper()
	c.WaitUntil(func(ctx context.Context) error {
		response, err := c.API.Operator.ListMembers(ctx, &cellshiftv1.ListMembersRequest{})
		for _, member := range response.GetMembers() {
			if member.GetLeader() {
				name = member.GetName()
				return nil
			}
		}
		return errors.Join(err, errors.New("no controller is the leader"))
	})
	return name
}

// ArmFailpoint makes a node run action (kill, stop, block or sleep=DURATION) the next time it reaches point.
func (c *Cluster) ArmFailpoint(name string, point failpoint.Name, action string) {
	c.t.Helper()
	c.requestFailpoints(name, http.MethodPut, point, action)
}

// DisarmFailpoint undoes ArmFailpoint, and ends the action block. The node must be running and not suspended.
func (c *Cluster) DisarmFailpoint(name string, point failpoint.Name) {
	c.t.Helper()
	c.requestFailpoints(name, http.MethodDelete, point, "")
}

// ExtendCutoverTimeouts keeps a slow machine from ending the attempts of a mover at the timeout of the drain or the decision,
// for a test that depends on an attempt's result. The controllers still recover an attempt after domain.MaxWriteWait.
func (c *Cluster) ExtendCutoverTimeouts(moverName string) {
	c.t.Helper()
	c.ArmFailpoint(moverName, "cutover/extend-timeouts", "enable")
}

// ListFailpoints returns the failpoints that a node has reached since it started, or that are armed.
func (c *Cluster) ListFailpoints(name string) []failpoint.Status {
	c.t.Helper()
	ctx, cancel := c.newContext()
	defer cancel()
	statuses, err := c.TryListFailpoints(ctx, name)
	require.NoError(c.t, err)
	return statuses
}

// TryListFailpoints is ListFailpoints for any goroutine, and for a node that may be down.
func (c *Cluster) TryListFailpoints(ctx context.Context, name string) (statuses []failpoint.Status, err error) {
	content, err := c.sendFailpointRequest(ctx, name, http.MethodGet, "", "")
	if err == nil {
		err = json.Unmarshal(content, &statuses)
	}
	return statuses, err
}

// TryArmFailpoint is ArmFailpoint for any goroutine, and for a node that may be down.
func (c *Cluster) TryArmFailpoint(ctx context.Context, name string, point failpoint.Name, action string) error {
	_, err := c.sendFailpointRequest(ctx, name, http.MethodPut, point, action)
	return err
}

// CountFailpointTriggers returns how often a node, in all its runs, has run an action at point.
// It reads the log, so it also works for a killed or suspended node.
func (c *Cluster) CountFailpointTriggers(name string, point failpoint.Name) int {
	c.t.Helper()
	return strings.Count(c.ReadLog(name), fmt.Sprintf(`msg="failpoint triggered" name=%s `, point))
}

// WaitForFailpoint waits until some node has run an action at point, and returns the node's name.
func (c *Cluster) WaitForFailpoint(point failpoint.Name) (name string) {
	c.t.Helper()
	c.WaitUntil(func(context.Context) error {
		for _, node := range c.Nodes {
			name = node.Name
			if c.CountFailpointTriggers(name, point) > 0 {
				return nil
			}
		}
		return fmt.Errorf("no node has triggered failpoint %s", point)
	})
	return name
}

func (c *Cluster) requestFailpoints(name, method string, point failpoint.Name, body string) {
	c.t.Helper()
	c.runWithTimeout(func(ctx context.Context) error {
		_, err := c.sendFailpointRequest(ctx, name, method, point, body)
		return err
	})
}

func (c *Cluster) sendFailpointRequest(ctx context.Context, name, method string, point failpoint.Name, body string) ([]byte, error) {
	url := c.GetNode(name).GetTelemetryURL() + "/failpoints/" + string(point)
	request, err := http.NewRequestWithContext(ctx, method, url, strings.NewReader(body))
	if err != nil {
		return nil, err
	}
	response, err := failpointClient.Do(request)
	if err != nil {
		return nil, err
	}
	defer func() { _ = response.Body.Close() }()
	content, err := io.ReadAll(response.Body)
	if err == nil && response.StatusCode != http.StatusOK {
		err = fmt.Errorf("%s %s returned status %d: %s", method, url, response.StatusCode, content)
	}
	return content, err
}
