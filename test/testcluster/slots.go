package testcluster

import (
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"syscall"
	"testing"
	"time"

	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/require"
)

const (
	// coresPerBusyCluster gives the number of clusters that start whatever the machine's load.
	coresPerBusyCluster = 4
	// minIdleFraction of the CPU time admits a further cluster. It is the reserve for those that have yet to start their traffic.
	minIdleFraction = 0.25
	// loadSampleDuration is long enough for the previous cluster's start to show in the sample.
	loadSampleDuration = 300 * time.Millisecond
)

// AcquireClusterSlot waits until the machine has room for another cluster beside those of all test processes
// of this user, and holds a slot until the test ends. Start calls it; a test that runs
// `cellshift local up` or `cellshift demo` calls it itself. A test can hold only one slot.
func AcquireClusterSlot(t testing.TB) {
	t.Helper()
	directory := filepath.Join(os.TempDir(), fmt.Sprintf("cellshift-test-slots-%d", os.Geteuid()))
	require.NoError(t, os.MkdirAll(directory, 0o700))
	// Only the first waiter samples the load, or all of them would start on one idle sample.
	queue := openLockFile(t, filepath.Join(directory, "queue"))
	defer func() { _ = queue.Close() }()
	require.NoError(t, syscall.Flock(int(queue.Fd()), syscall.LOCK_EX))

	coreCount := runtime.GOMAXPROCS(0)
	busySlotCount := max(1, coreCount/coresPerBusyCluster)
	maxSlotCount := max(1, 2*coreCount-4)
	for slotCount := busySlotCount; ; {
		var freeSlots []*os.File
		for index := range maxSlotCount {
			if slot := openLockFile(t, filepath.Join(directory, fmt.Sprint(index))); syscall.Flock(int(slot.Fd()), syscall.LOCK_EX|syscall.LOCK_NB) == nil {
				freeSlots = append(freeSlots, slot)
			} else {
				_ = slot.Close()
			}
		}
		if maxSlotCount-len(freeSlots) < slotCount {
			slot := freeSlots[0]
			t.Cleanup(func() { _ = slot.Close() })
			closeFiles(freeSlots[1:])
			return
		}
		closeFiles(freeSlots)
		slotCount = busySlotCount
		if measureIdleFraction() >= minIdleFraction {
			slotCount = maxSlotCount
		}
	}
}

func openLockFile(t testing.TB, path string) *os.File {
	t.Helper()
	file, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE, 0o600)
	require.NoError(t, err)
	return file
}

func closeFiles(files []*os.File) {
	for _, file := range files {
		_ = file.Close() // Nothing was written.
	}
}

// measureIdleFraction counts the time of low-priority processes as idle, since they yield to a cluster. It is 0 on a system without /proc.
func measureIdleFraction() float64 {
	filesystem, _ := procfs.NewDefaultFS() // Stat reports the error.
	before, err := filesystem.Stat()
	time.Sleep(loadSampleDuration)
	if err != nil {
		return 0
	}
	after, _ := filesystem.Stat() // A failure gives a negative fraction.
	getIdleSeconds := func(stat procfs.Stat) float64 { return stat.CPUTotal.Idle + stat.CPUTotal.Nice }
	return (getIdleSeconds(after) - getIdleSeconds(before)) / loadSampleDuration.Seconds() / float64(len(before.CPU))
}
