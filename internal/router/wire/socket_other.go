//go:build !linux

package wire

import "net"

// OptimizeSocket returns conn.
func OptimizeSocket(conn net.Conn) net.Conn { return conn }
