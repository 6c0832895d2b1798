// Package machine measures the CPU, the disks and the network of Linux machines. An Exporter
// runs on each, and one Monitor collects their counters.
package machine

import (
	"encoding/json"
	"errors"
	"net/http"
	"path/filepath"
	"regexp"
	"strings"
	"sync"

	"github.com/prometheus/procfs"
	"github.com/prometheus/procfs/blockdevice"
)

const sectorSize = 512

var (
	// diskPattern excludes partitions and stacked devices, whose traffic would count twice.
	diskPattern = regexp.MustCompile(`^([sv]d[a-z]+|xvd[a-z]+|nvme\d+n\d+)$`)
	wordPattern = regexp.MustCompile(`^[a-z]+$`)
)

// Counters are cumulative, apart from AvailableBytes.
type Counters struct {
	// The CPU times are sums over all cores.
	UserSeconds, SystemSeconds, IOWaitSeconds, IdleSeconds, StealSeconds float64
	// DiskBusySeconds is that of the device with the most.
	DiskBusySeconds, DiskOperations, ReadBytes, WrittenBytes float64
	// The network's counters are those of the interface with the most traffic, other than loopback.
	SentBytes, ReceivedBytes float64
	AvailableBytes           float64
	// ProgramSeconds has the CPU time by getProgramName. It lacks a process's time after its last sample.
	ProgramSeconds map[string]float64
}

// Exporter serves this machine's Counters as JSON. Its zero value is ready for use.
type Exporter struct {
	mutex          sync.Mutex
	processSeconds map[int]float64 // By process ID, at the previous request.
	programSeconds map[string]float64
}

// ServeHTTP implements http.Handler.
func (exporter *Exporter) ServeHTTP(response http.ResponseWriter, _ *http.Request) {
	exporter.mutex.Lock()
	defer exporter.mutex.Unlock()
	var counters Counters
	if err := errors.Join(counters.readSystem(), counters.readDisks(), exporter.readProcesses()); err != nil {
		http.Error(response, err.Error(), http.StatusInternalServerError)
		return
	}
	counters.ProgramSeconds = exporter.programSeconds
	_ = json.NewEncoder(response).Encode(counters) // The client reports an incomplete response.
}

func (counters *Counters) readSystem() error {
	fileSystem, err := procfs.NewDefaultFS()
	if err != nil {
		return err
	}
	stat, statErr := fileSystem.Stat()
	memory, memoryErr := fileSystem.Meminfo()
	interfaces, networkErr := fileSystem.NetDev()
	if err := errors.Join(statErr, memoryErr, networkErr); err != nil {
		return err
	}
	cpu := stat.CPUTotal
	counters.UserSeconds, counters.SystemSeconds = cpu.User+cpu.Nice, cpu.System+cpu.IRQ+cpu.SoftIRQ
	counters.IOWaitSeconds, counters.IdleSeconds, counters.StealSeconds = cpu.Iowait, cpu.Idle, cpu.Steal
	if memory.MemAvailableBytes != nil {
		counters.AvailableBytes = float64(*memory.MemAvailableBytes)
	}
	for name, traffic := range interfaces {
		if name != "lo" {
			counters.SentBytes, counters.ReceivedBytes = max(counters.SentBytes, float64(traffic.TxBytes)), max(counters.ReceivedBytes, float64(traffic.RxBytes))
		}
	}
	return nil
}

func (counters *Counters) readDisks() error {
	fileSystem, err := blockdevice.NewDefaultFS()
	if err != nil {
		return err
	}
	disks, err := fileSystem.ProcDiskstats()
	for _, disk := range disks {
		if diskPattern.MatchString(disk.DeviceName) {
			counters.DiskBusySeconds = max(counters.DiskBusySeconds, float64(disk.IOsTotalTicks)/1000)
			counters.DiskOperations += float64(disk.ReadIOs + disk.WriteIOs)
			counters.ReadBytes += float64(disk.ReadSectors * sectorSize)
			counters.WrittenBytes += float64(disk.WriteSectors * sectorSize)
		}
	}
	return err
}

func (exporter *Exporter) readProcesses() error {
	processes, err := procfs.AllProcs()
	if exporter.programSeconds == nil {
		exporter.programSeconds = map[string]float64{}
	}
	processSeconds := map[int]float64{}
	for _, process := range processes {
		stat, err := process.Stat()
		if err != nil {
			continue // The process has ended.
		}
		processSeconds[process.PID] = stat.CPUTime()
		if increase := stat.CPUTime() - exporter.processSeconds[process.PID]; increase > 0 {
			arguments, _ := process.CmdLine() // A process that has ended has none.
			exporter.programSeconds[getProgramName(arguments)] += increase
		}
	}
	exporter.processSeconds = processSeconds
	return err
}

// getProgramName returns the program with its subcommand, such as "cellshift router". For
// PostgreSQL, the second word is a backend's role or the type of an auxiliary process.
func getProgramName(arguments []string) string {
	words := strings.Fields(strings.Join(arguments, " "))
	if len(words) == 0 {
		return "kernel"
	}
	name := strings.TrimSuffix(filepath.Base(words[0]), ":")
	if len(words) > 1 {
		if subcommand, _, _ := strings.Cut(words[1], "_"); wordPattern.MatchString(subcommand) {
			name += " " + subcommand
		}
	}
	return name
}
