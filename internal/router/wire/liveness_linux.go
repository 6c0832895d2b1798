package wire

import "golang.org/x/sys/unix"

// peekByte bypasses the runtime, as socket does.
func peekByte(descriptor uintptr) (int, error) {
	var first [1]byte
	count, errno := transferBytes(unix.SYS_RECVFROM, descriptor, first[:], unix.MSG_PEEK)
	if errno != 0 {
		return 0, errno
	}
	return count, nil
}

// hasPeerClosed sees the end of the stream also behind unread input.
func hasPeerClosed(descriptor uintptr) bool {
	count, err := unix.Poll([]unix.PollFd{{Fd: int32(descriptor), Events: unix.POLLRDHUP}}, 0)
	return err == nil && count > 0
}
