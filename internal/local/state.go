package local

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"github.com/cellshift/cellshift/internal/local/postgres"
)

const (
	stateVersion        = 1
	stateFileName       = "cluster.json"
	environmentFileName = "env"
	usersFileName       = "router-users"
)

// Load returns the cluster that Create stored in directory.
func Load(directory string) (*Cluster, error) {
	directory, err := filepath.Abs(directory)
	if err != nil {
		return nil, err
	}
	path := filepath.Join(directory, stateFileName)
	content, err := os.ReadFile(path)
	if errors.Is(err, os.ErrNotExist) {
		return nil, fmt.Errorf("%s holds no local cluster; create one with `cellshift local up`", directory)
	} else if err != nil {
		return nil, err
	}
	cluster := &Cluster{Directory: directory}
	if err := json.Unmarshal(content, cluster); err != nil {
		return nil, fmt.Errorf("parse %s: %w", path, err)
	}
	if cluster.Version != stateVersion {
		return nil, fmt.Errorf("%s has format version %d, expected %d", path, cluster.Version, stateVersion)
	}
	// A copied or renamed cluster must control its own servers.
	for _, group := range cluster.Cells {
		for _, server := range group.Servers {
			server.Directory = cluster.GetDataDirectory(server.Name)
		}
	}
	return cluster, nil
}

// GetEnvironmentFile returns the path of the shell file that exports the endpoints, the token and the DSNs.
func (c *Cluster) GetEnvironmentFile() string { return filepath.Join(c.Directory, environmentFileName) }

// writeFiles stores the files that hold secrets. It fails if another cluster was stored first.
func (c *Cluster) writeFiles() error {
	state, err := json.MarshalIndent(c, "", "  ")
	if err != nil {
		return err
	}
	if err := os.MkdirAll(c.Directory, 0o755); err != nil {
		return err
	}
	for _, file := range []struct{ name, content string }{
		{stateFileName, string(state)},
		{environmentFileName, c.formatEnvironmentFile()},
		{usersFileName, postgres.AppRole + ":" + c.AppPassword + "\n"},
	} {
		output, err := os.OpenFile(filepath.Join(c.Directory, file.name), os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
		if err != nil {
			return err
		}
		_, err = output.WriteString(file.content)
		if err = errors.Join(err, output.Close()); err != nil {
			return err
		}
	}
	return nil
}

// listDataPaths returns what the cluster creates in its directory, except logs and pid files.
func (c *Cluster) listDataPaths() []string {
	var paths []string
	for _, status := range c.ListProcesses() {
		paths = append(paths, c.GetDataDirectory(status.Name))
	}
	for _, name := range []string{usersFileName, environmentFileName, stateFileName} {
		paths = append(paths, filepath.Join(c.Directory, name))
	}
	return paths
}

// checkDirectoryUnused ensures that creating and deleting the cluster destroys no existing file.
func (c *Cluster) checkDirectoryUnused() error {
	if _, err := os.Stat(filepath.Join(c.Directory, stateFileName)); err == nil {
		return fmt.Errorf("%s already holds a cluster; resume it with `cellshift local start`, "+
			"or delete it with `cellshift local down --delete`", c.Directory)
	}
	for _, path := range c.listDataPaths() {
		if _, err := os.Lstat(path); err == nil {
			return fmt.Errorf("%s already exists; choose another directory", path)
		}
	}
	return nil
}

func removePaths(paths ...string) error {
	var err error
	for _, path := range paths {
		err = errors.Join(err, os.RemoveAll(path))
	}
	return err
}
