//go:build linux

package faults

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/cellshift/cellshift/internal/local"
)

const diskSizeOption = "size=16g"

func (e *environment) listNamesWithDisks() []string {
	return append(e.listNames(local.RoleController), e.listNames(local.RolePostgres)...)
}

// prepareDisks restarts the cluster. It keeps a backup of each controller's data and, if
// mounts are possible, gives each process a file system of its own.
func (e *environment) prepareDisks() {
	require.NoError(e.t, e.Stop(e.t.Context()))
	// A cell measures its free space with df, which must reach the mount point by its absolute path.
	require.NoError(e.t, os.Chmod(e.Directory, 0o711))
	for _, name := range e.listNamesWithDisks() {
		directory, backup := e.GetDataDirectory(name), e.getBackupDirectory(name)
		require.NoError(e.t, os.Rename(directory, backup))
		require.NoError(e.t, os.Mkdir(directory, 0o700))
		if canMount() {
			require.NoError(e.t, syscall.Mount("tmpfs", directory, "tmpfs", 0, diskSizeOption))
			e.t.Cleanup(func() { assert.NoError(e.t, syscall.Unmount(directory, syscall.MNT_DETACH)) })
		}
		e.restoreBackup(name)
	}
	e.StartAll()
}

func (e *environment) getBackupDirectory(name string) string {
	return e.GetDataDirectory(name) + ".backup"
}

func (e *environment) restoreBackup(name string) {
	output, err := exec.Command("cp", "-a", e.getBackupDirectory(name)+"/.", e.GetDataDirectory(name)).CombinedOutput()
	require.NoError(e.t, err, "%s", output)
}

func (e *environment) eraseDisk(name string) {
	entries, err := os.ReadDir(e.GetDataDirectory(name))
	require.NoError(e.t, err)
	for _, entry := range entries {
		require.NoError(e.t, os.RemoveAll(filepath.Join(e.GetDataDirectory(name), entry.Name())))
	}
}

// fillDisk shrinks a process's file system to the space in use, so that it returns ENOSPC.
func (e *environment) fillDisk(name string) {
	// The kernel refuses a size below the usage, which can grow between the two calls.
	err := error(syscall.EINVAL)
	for attempt := 0; err != nil && attempt < 1000; attempt++ {
		var usage syscall.Statfs_t
		require.NoError(e.t, syscall.Statfs(e.GetDataDirectory(name), &usage))
		err = e.resizeDisk(name, fmt.Sprintf("nr_blocks=%d", max(1, usage.Blocks-usage.Bfree)))
	}
	require.NoError(e.t, err)
}

func (e *environment) restoreDiskSizes() {
	if !canMount() {
		return
	}
	for _, name := range e.listNamesWithDisks() {
		require.NoError(e.t, e.resizeDisk(name, diskSizeOption))
	}
}

func (e *environment) resizeDisk(name, sizeOption string) error {
	return syscall.Mount("", e.GetDataDirectory(name), "", syscall.MS_REMOUNT, sizeOption)
}
