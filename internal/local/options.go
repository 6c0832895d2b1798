package local

import (
	"errors"
	"fmt"
	"math"

	"github.com/cellshift/cellshift/internal/local/postgres"
)

// defaultSettings suit a workstation that runs several servers.
var defaultSettings = postgres.Settings{
	"shared_buffers":       "512MB",
	"maintenance_work_mem": "256MB",
	"max_wal_size":         "4GB",
	"checkpoint_timeout":   "15min",
	"random_page_cost":     "1.1",
}

// Options describes a cluster. Start from GetDefaultOptions.
type Options struct {
	// Directory gets the data, the logs and the file env.
	Directory string
	// Executable is the cellshift binary. The default is the running program.
	Executable string

	Controllers, Movers, Routers, Cells int
	// Standbys is the number of standbys of each cell.
	Standbys int
	// Synchronous makes a commit wait for any one standby.
	Synchronous bool

	// BasePort is the first of GetPortCount consecutive ports. With 0, free ports are chosen.
	BasePort int
	// ProxyPortOffset is added to each port that is advertised to other processes and
	// clients. Fault tests run a proxy there.
	ProxyPortOffset int

	// BinDirectories has the PostgreSQL installation of each cell. The last entry also
	// applies to the remaining cells. Without entries, an installation is discovered.
	BinDirectories []string
	// Settings override PostgreSQL parameters on every server.
	Settings postgres.Settings
	// Arguments are appended to the command lines of a role.
	Arguments map[Role][]string
	// Environment has additional NAME=value entries for the processes of a role.
	Environment map[Role][]string
	// Detached lets the processes outlive the calling program.
	Detached bool
}

// GetDefaultOptions returns three controllers, two movers, two routers and two cells on free ports.
func GetDefaultOptions(directory string) Options {
	return Options{Directory: directory, Controllers: 3, Movers: 2, Routers: 2, Cells: 2}
}

// GetPortCount returns the number of ports on which the cluster listens.
func (o Options) GetPortCount() int {
	return 2*o.Controllers + o.Movers + 2*o.Routers + o.Cells*(1+o.Standbys)
}

// Validate reports an option that is out of range.
func (o Options) Validate() error {
	const maxCount = 1000
	for _, count := range []struct {
		name           string
		value, minimum int
	}{
		{"controllers", o.Controllers, 1}, {"movers", o.Movers, 0}, {"routers", o.Routers, 0},
		{"cells", o.Cells, 1}, {"standbys", o.Standbys, 0},
	} {
		if count.value < count.minimum || count.value > maxCount {
			return fmt.Errorf("the number of %s is %d, expected %d to %d", count.name, count.value, count.minimum, maxCount)
		}
	}
	maxBasePort := math.MaxUint16 + 1 - o.GetPortCount()
	switch {
	case o.Directory == "":
		return errors.New("the cluster directory is empty, expected a path")
	case o.BasePort < 0 || o.BasePort > maxBasePort:
		return fmt.Errorf("the base port is %d, expected 0 to %d", o.BasePort, maxBasePort)
	case o.Synchronous && o.Standbys == 0:
		return errors.New("synchronous replication needs at least 1 standby")
	case len(o.BinDirectories) > o.Cells:
		return fmt.Errorf("%d PostgreSQL directories are given for %d cells", len(o.BinDirectories), o.Cells)
	}
	return nil
}

func (o Options) getBinDirectory(cellIndex int) string {
	if len(o.BinDirectories) == 0 {
		return ""
	}
	return o.BinDirectories[min(cellIndex, len(o.BinDirectories)-1)]
}
