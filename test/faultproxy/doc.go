// Package faultproxy partitions the processes of a loopback cluster with TCP proxies.
// It needs Linux.
//
// A blocked direction holds its bytes, and the end of its stream, as a network that
// drops packets does. They arrive late when the partition heals.
package faultproxy
