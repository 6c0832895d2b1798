# Preparing a target

## Problem

On a target with new WAL segments, a copy at 10 MB/s raised the neighbours' write p99 from about 20 to 85 ms, [under either throttle](steady-throttle.md#first-attempt-the-old-throttle-against-the-new-one).
The remedies are settings of the server, which a mover's role may not change.

## Decisions

| Question | Choice | Rejected |
|---|---|---|
| Who changes the server | The operator, with one command and an administrator's DSN | The move itself. It would need `ALTER SYSTEM`, and would take disk space and recovery time that nobody has agreed to. |
| New segments | `wal_init_zero = off`, and `min_wal_size` to keep them after the first cycle | Creating them first. At full speed that held commits at 54 ms for 30 s, and it gained at most 3 ms of flush time in the first cycle only. |
| `max_wal_size` | Six times the indexes of the two largest tables, which is about what five streams load at once. At least 16 GiB, and within the declared capacity. | A size without a declared capacity above 16 GiB: PostgreSQL does not report free space. |
| The original values | A table of the cell, written first | A file on the operator's machine; a custom parameter, which `ALTER SYSTEM` accepts only from PostgreSQL 17 on. |
| An unprepared target | The throttle reads the settings, and holds its WAL to 16 MiB/s, which is about the old throttle's rate there | Feedback alone. Each segment stalls for the same time at any rate, so the p99 hardly tells one rate from another. |

The factor of six and the minute between checkpoints were not tuned here. No run had indexes so large that the factor decided the size.
The cost of the last decision is that a target with default settings and a fast disk is slower than it need be, until it is prepared.

## Counting the segments

The rule assumed that a server keeps no segment beyond `min_wal_size`. It keeps as many as its recent checkpoints needed, and in a prototype the creation stopped once those existed.
The control loop now lists the segments ahead of the server's position every 2 s. That helps a cell with a large `max_wal_size` and a small `min_wal_size`, and was not timed.
It does not help the default of 1 GB, whose checkpoints have the same limit: with the limit lifted, a copy reached 25 MB/s and raised the residents' write p99 from 17 to 202 ms.
