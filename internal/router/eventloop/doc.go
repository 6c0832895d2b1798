// Package eventloop runs sequential code as coroutines of an epoll loop with up to GOMAXPROCS workers.
//
// The workers resume the tasks whose sockets are readable, so no read finds an empty socket. When all
// workers are busy, output is sent afterwards, first to all servers and then to all clients, which wakes
// fewer idle cores. journal/router-data-path.md has the measurements.
//
// An attached task occupies a worker. It may wait only in Task.Park and in a Socket's methods.
// Before any other wait or a long computation, and before another goroutine uses one of its
// sockets, it must call Task.Detach. With GOMAXPROCS=1, a missing call stops every task.
//
// On systems other than Linux, a task is a goroutine and a socket is a net.Conn.
package eventloop
