//go:build !linux

package wire

import (
	"errors"
	"syscall"
)

func peekByte(descriptor uintptr) (int, error) {
	var first [1]byte
	count, _, err := syscall.Recvfrom(int(descriptor), first[:], syscall.MSG_PEEK)
	return count, err
}

func hasPeerClosed(descriptor uintptr) bool {
	count, err := peekByte(descriptor)
	return err == nil && count == 0 || errors.Is(err, syscall.ECONNRESET)
}
