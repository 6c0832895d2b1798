package local

import (
	"crypto/rand"
	"fmt"
	"maps"
	"path/filepath"
	"strings"

	"github.com/cellshift/cellshift/internal/local/freeport"
	"github.com/cellshift/cellshift/internal/local/postgres"
)

// newCluster assigns names, ports and secrets. It creates nothing.
func newCluster(options Options) (*Cluster, error) {
	directory, err := filepath.Abs(options.Directory)
	if err != nil {
		return nil, err
	}
	cluster := &Cluster{
		Version: stateVersion, Directory: directory, Executable: options.Executable, Detached: options.Detached,
		Token: rand.Text(), AppPassword: rand.Text(), ProxyPortOffset: options.ProxyPortOffset,
	}
	nextPort := options.BasePort
	allocatePorts := func(portCount int) int {
		nextPort += portCount
		return nextPort - portCount
	}
	addNodes := func(role Role, nodeCount, portCount int) {
		for index := range nodeCount {
			port := allocatePorts(portCount)
			node := &Node{
				Name: fmt.Sprintf("%s-%d", role, index+1), Role: role, Port: port,
				Arguments: options.Arguments[role], Environment: options.Environment[role],
			}
			if portCount > 1 {
				node.SecondPort = port + 1
			}
			cluster.Nodes = append(cluster.Nodes, node)
		}
	}
	addNodes(RoleController, options.Controllers, 2)
	addNodes(RoleMover, options.Movers, 1)
	addNodes(RoleRouter, options.Routers, 2)

	settings := maps.Clone(defaultSettings)
	maps.Copy(settings, options.Settings)
	for index := range options.Cells {
		group, err := postgres.NewGroup(postgres.GroupOptions{
			Name: fmt.Sprintf("cell-%d", index+1), Directory: directory, BinDirectory: options.getBinDirectory(index),
			FirstPort: allocatePorts(1 + options.Standbys), Standbys: options.Standbys, Synchronous: options.Synchronous,
			Settings: settings, AppPassword: cluster.AppPassword, Detached: options.Detached,
		})
		if err != nil {
			return nil, err
		}
		for _, server := range group.Servers {
			server.Environment = options.Environment[RolePostgres]
		}
		cluster.Cells = append(cluster.Cells, group)
	}
	return cluster, nil
}

// getArguments returns the command line of node.
func (c *Cluster) getArguments(node *Node) []string {
	arguments := []string{string(node.Role), "--listen", freeport.FormatAddress(node.Port)}
	switch node.Role {
	case RoleController:
		var peers []string
		for _, peer := range c.ListNodes(RoleController) {
			peers = append(peers, peer.Name+"=http://"+c.getAdvertisedAddress(peer.SecondPort))
		}
		arguments = append(arguments, "--name", node.Name, "--data-dir", c.GetDataDirectory(node.Name),
			"--peer-listen", freeport.FormatAddress(node.SecondPort), "--peers", strings.Join(peers, ","))
	case RoleMover:
		arguments = append(arguments, "--name", node.Name)
	case RoleRouter:
		arguments = append(arguments, "--users-file", filepath.Join(c.Directory, usersFileName),
			"--metrics-listen", freeport.FormatAddress(node.SecondPort))
	}
	return append(arguments, node.Arguments...)
}

func (c *Cluster) getAdvertisedAddress(port int) string {
	return freeport.FormatAddress(port + c.ProxyPortOffset)
}

// GetNamesByPort returns the name of the process that will listen on each port. BasePort must be set.
func (o Options) GetNamesByPort() (map[int]string, error) {
	cluster, err := newCluster(o)
	if err != nil {
		return nil, err
	}
	names := map[int]string{}
	for _, node := range cluster.Nodes {
		names[node.Port] = node.Name
		if node.SecondPort != 0 {
			names[node.SecondPort] = node.Name
		}
	}
	for _, group := range cluster.Cells {
		for _, server := range group.Servers {
			names[server.Port] = server.Name
		}
	}
	return names, nil
}
