//go:build !linux

package wire

import (
	"errors"
	"syscall"
)

func hasPeerClosed(descriptor uintptr) bool {
	count, err := peekByte(descriptor)
	return err == nil && count == 0 || errors.Is(err, syscall.ECONNRESET)
}
