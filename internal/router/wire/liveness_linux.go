package wire

import "golang.org/x/sys/unix"

// hasPeerClosed sees the end of the stream also behind unread input.
func hasPeerClosed(descriptor uintptr) bool {
	count, err := unix.Poll([]unix.PollFd{{Fd: int32(descriptor), Events: unix.POLLRDHUP}}, 0)
	return err == nil && count > 0
}
