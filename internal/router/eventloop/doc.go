// Package eventloop runs sequential code as coroutines of one epoll loop per core.
//
// A loop resumes the tasks whose sockets are readable, and then sends all their output. A task
// continues on whichever loop receives its event, so a round trip wakes no other thread, and no
// read finds an empty socket. journal/router-data-path.md has the measurements.
//
// An attached task shares its thread with other tasks. It may wait only in Task.Park and in a
// Socket's methods. Before any other wait or a long computation, and before another
// goroutine uses one of its sockets, it must call Task.Detach.
//
// On systems other than Linux, a task is a goroutine and a socket is a net.Conn.
package eventloop
