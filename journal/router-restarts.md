# Restarts of routers

## The drain

**Problem.** On SIGTERM a router ended each session at its next read, also inside a transaction.

| Option | Result |
|---|---|
| Close each session between two transactions | The client's next request crosses the close, and fails. This is now the last resort, after `--drain-timeout`. |
| Close a session once it has been idle for 2 s | Rejected on paper. It suits pools that test an idle connection, and fails a request of the others. |
| Report an open transaction, so that the driver drops the connection | Rejected: a wrong status. |
| Pass the sockets to the successor | Not built. It needs each session's statements and settings, and is impossible with TLS. |
| **Close the ports, and serve until the clients disconnect** | Chosen. It fails nothing if the application's pool has a lifetime below the timeout. |

## Memory and start

One router with 11,000 routes and `GOMAXPROCS=1`, three alternating starts on a busy machine:

| | Release b444a288 | Before these changes | After |
|---|---|---|---|
| Private memory after one query, MB | 17.4, 17.5, 17.5 | 20.3, 21.6, 21.6 | 11.4, 11.5, 11.6 |
| CPU time until it is ready, ms | 114, 101, 101 | 86, 74, 75 | 41, 51, 57 beside the second; 59, 66, 57 beside the first |

A route that nothing has used is now a map entry instead of a tenant, a route and a channel. Every process also built the fence's SQL at its start, with 5 MB of garbage. The two were not separated.
The resident size has 33 MB more, of the binary's pages, which all routers of a machine share. The remaining profile is flat: a fifth for the packages' initialization, and a fifth for the routes.

The successor of a killed router waited 0.75 s for its share. It now gets it with the first sample that shows none of the old router's backends. On one machine, 200 starts still
cost about 10 CPU-seconds in the routers, 3 in the controllers, and those of 400 new backends, so PgBouncer's 0.5 s is out of reach there.
One run of `bench/move recovery -disturbances proxy_restart -tables 100` on 16 cores was on schedule 1.4 s after the restart, which itself took 1.6 s. [Earlier runs](work-of-many-routers.md#recovery), on a busy machine, had 2.1 and 3.0 s.
