//go:build !linux

package process

import "syscall"

func setParentDeathSignal(*syscall.SysProcAttr) {}

// ListChildren is not supported on this system.
func ListChildren(int) []int { return nil }
