//go:build unix

package controller

import (
	"math"
	"syscall"
)

// getDescriptorLimit returns the current limit of open files, which prlimit can change.
func getDescriptorLimit() int64 {
	var limit syscall.Rlimit
	if syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit) != nil {
		return math.MaxInt32
	}
	return int64(min(limit.Cur, math.MaxInt32))
}
