package local

import (
	"context"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"time"

	"github.com/cellshift/cellshift/internal/local/freeport"
	"github.com/cellshift/cellshift/internal/local/process"
)

// Role is the kind of a process.
type Role string

// The roles of a cluster's processes.
const (
	RoleController Role = "controller"
	RoleMover      Role = "mover"
	RoleRouter     Role = "router"
	RolePostgres   Role = "postgres"
)

var healthClient = &http.Client{Timeout: 2 * time.Second, Transport: &http.Transport{DisableKeepAlives: true}}

// Node is a controller, a mover or a router.
type Node struct {
	Name string `json:"name"`
	Role Role   `json:"role"`
	Port int    `json:"port"`
	// SecondPort is a controller's peer port or a router's metrics port.
	SecondPort int `json:"second_port,omitempty"`
	// Arguments and Environment are added to those that the role needs.
	Arguments   []string `json:"arguments,omitempty"`
	Environment []string `json:"environment,omitempty"`
}

// GetAddress returns the host:port of the node's main service.
func (n *Node) GetAddress() string { return freeport.FormatAddress(n.Port) }

// GetTelemetryURL returns the base URL of /healthz, /readyz and /metrics.
func (n *Node) GetTelemetryURL() string {
	if n.Role == RoleRouter {
		return "http://" + freeport.FormatAddress(n.SecondPort)
	}
	return "http://" + n.GetAddress()
}

// CheckReady returns an error unless /readyz succeeds.
func (n *Node) CheckReady(ctx context.Context) error {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, n.GetTelemetryURL()+"/readyz", nil)
	if err != nil {
		return err
	}
	response, err := healthClient.Do(request)
	if err != nil {
		return err
	}
	_ = response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return fmt.Errorf("%s returned %s", request.URL, response.Status)
	}
	return nil
}

// ListNodes returns the nodes of a role, in the order of their numbers.
func (c *Cluster) ListNodes(role Role) []*Node {
	return slices.DeleteFunc(slices.Clone(c.Nodes), func(node *Node) bool { return node.Role != role })
}

// GetDataDirectory returns the directory of the controller or PostgreSQL server with name.
func (c *Cluster) GetDataDirectory(name string) string { return filepath.Join(c.Directory, name) }

// GetProcess returns the handle of the node or PostgreSQL server with name.
func (c *Cluster) GetProcess(name string) process.Handle {
	return process.NewHandle(c.GetDataDirectory(name))
}

// LaunchNode starts node, which must not be running, without waiting for it.
func (c *Cluster) LaunchNode(node *Node) error {
	executable := c.Executable
	if executable == "" {
		var err error
		executable, err = os.Executable()
		if err != nil {
			return err
		}
	}
	command := exec.Command(executable, c.getArguments(node)...)
	command.Dir = c.Directory
	command.Env = slices.Concat(c.GetClientEnvironment(), []string{"XDG_CACHE_HOME=" + c.GetDataDirectory(node.Name)}, node.Environment)
	return c.GetProcess(node.Name).Start(command, c.Detached)
}

// StartNode starts node unless it is running, and waits until it is ready.
func (c *Cluster) StartNode(ctx context.Context, node *Node) error {
	if err := c.GetProcess(node.Name).EnsureReady(ctx, func() error { return c.LaunchNode(node) }, node.CheckReady); err != nil {
		return fmt.Errorf("start %s: %w", node.Name, err)
	}
	return nil
}

// ProcessStatus describes one process of the cluster.
type ProcessStatus struct {
	Name string `json:"name"`
	Role Role   `json:"role"`
	// PID is nil for a stopped process, because `kill 0` would signal the caller's process group.
	PID     *int   `json:"pid"`
	Address string `json:"address"`
	Running bool   `json:"running"`
	LogFile string `json:"log_file"`
	// Cell and Standby are set for PostgreSQL servers.
	Cell    string `json:"cell,omitempty"`
	Standby bool   `json:"standby,omitempty"`
}

// ListProcesses returns the status of every node and PostgreSQL server.
func (c *Cluster) ListProcesses() []ProcessStatus {
	var statuses []ProcessStatus
	for _, node := range c.Nodes {
		statuses = append(statuses, ProcessStatus{Name: node.Name, Role: node.Role, Address: node.GetAddress()})
	}
	for _, group := range c.Cells {
		for _, server := range group.Servers {
			statuses = append(statuses, ProcessStatus{
				Name: server.Name, Role: RolePostgres, Address: server.GetAddress(),
				Cell: group.Servers[0].Name, Standby: server != group.GetPrimary(),
			})
		}
	}
	for index := range statuses {
		handle := c.GetProcess(statuses[index].Name)
		statuses[index].LogFile = handle.LogFile
		if pid := handle.GetPID(); pid != 0 {
			statuses[index].PID, statuses[index].Running = &pid, true
		}
	}
	return statuses
}
