//go:build !linux

package wire

import "net"

func optimizeSocket(conn net.Conn) net.Conn { return conn }
