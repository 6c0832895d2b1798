//go:build !linux

package process

import "syscall"

func setParentDeathSignal(*syscall.SysProcAttr) {}

func listChildren(int) []int { return nil }
