# Running real servers for tests and `local up`

Every test, the demo and `local up` start real PostgreSQL servers. That has to work as root and as an
ordinary user, with dozens of test processes at once, and after a SIGKILL of any process.

## Root, and a directory that the server's user cannot reach

PostgreSQL refuses to run as root, so it runs as `postgres` or `nobody`. That user cannot traverse `/root`
or a `mktemp -d` directory.

| Option | Verdict |
|---|---|
| `chmod o+x` on the ancestors | Changes directories that are not ours. |
| Data elsewhere, and a symbolic link | Ignores the disk that `--dir` chose. |
| `CAP_DAC_READ_SEARCH`, or a user namespace that maps root | Lets the server read all of root's files. |
| Inherit a descriptor of the directory, and use `/proc/self/fd/3/data` | Chosen. It grants that one directory. |

The first three were rejected without building them. The fourth works with `initdb`, `postgres` and
`pg_basebackup` of versions 15 to 18. `SHOW data_directory` then shows the `/proc` path, so it is used only
when an ancestor is not traversable.

## Is the process alive?

A pid is not enough. In a container whose first process does not reap orphans, a killed server stays a zombie:
`kill -0` succeeds, and PostgreSQL refuses to start over its `postmaster.pid`. Pids are also reused. Each process
therefore inherits an `flock` on its pid file. PostgreSQL's children inherit it too, so a free lock means that
the whole server is gone and `postmaster.pid` can be deleted.

`local status` prints `null` as the pid of a stopped process, because a script's `kill 0` would signal its own group.

## Ports

Listening on port 0 and closing the socket gives an ephemeral port, which any outgoing connection can take while
the server restarts. Ports come from 10000 to 32000 instead. A bound UDP socket with the same number reserves one:
it excludes other processes and users, needs no lock file and ends with its process.

## Standbys

- The primary is found from the data directories: of those without `standby.signal`, the one with the newest
  timeline. So `local start` cannot revive a deposed primary, even after a promotion by hand.
- A deposed primary returns through `pg_basebackup`. It is slower than `pg_rewind`, but needs no WAL from before the fork.
- Standbys use `wal_keep_size` instead of physical slots, so every slot on a local cell is Cellshift's.

## Installing PostgreSQL without privileges

`scripts/install-postgres` never calls `sudo`. Its last resort lets APT download into a temporary directory and
unpacks the packages under `~/.cache/cellshift`. As `nobody`, with the system's servers hidden, that and the tests of
`internal/postgres` took 12 s together. The Homebrew branch has not been run.
