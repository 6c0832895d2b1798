# Back-pressure

## Problem

A tenant that writes faster than the target applies never cut over. Two cases showed it, on a machine with a load average of 70 to 140:

| Case | Without back-pressure | With it |
|---|---|---|
| 12 routed clients insert about 2,700 rows/s, at 3 ms a row on both cells | No attempt in 90 s, and a lag of 48 s | Moved 70 s after the request, with 46 s of back-pressure and a pause of 85 ms |
| One routed job updates batches of 5,000 rows, ten times a second | No attempt in 90 s, and a lag of 95 s | Moved 11 s after the request, with a pause of 103 ms |

Each figure is one run. In the first case the history checker found no violation, and the slowest request of its clients, of the tenant and of two neighbours, took 97 ms.

## Where the writer waits

The first two options were only reasoned about.

| Option | For | Against |
|---|---|---|
| The router alone, before the transaction | No lock and no connection is held. | It misses direct clients. It cannot know whether a statement will write, or how many rows of which table, and a wrong guess delays a read. |
| The fence alone, in the row trigger | It sees every client and every row. | The writer sleeps with its row locks and its backend. Behind 200 routers a router's share is one or two connections, so one sleeping writer would stop that router's neighbours. The tenant's reads would queue behind its writers too. |
| **The fence computes the delay. A router waits after the commit, and a direct client in the trigger.** | Routed writers hold nothing, and direct ones are reached. | Two places to wait. A routed client learns of its commit up to 1 s later, so a router's crash leaves more outcomes unknown. |

The first design was the second row, on the wrong guess that the router's limit per tenant protects the neighbours. That limit is a fraction of the share, and cannot divide one connection.

The fence tells the router in a notice of level INFO, which `client_min_messages` cannot suppress and which needs no round trip. It does so only in sessions with a startup setting, because
a router of an earlier release would pass the notice to its client.

## Direct writers and their locks

| Option | Result |
|---|---|
| Each sleeper reads `pg_locks` | Rejected on paper: 64 sleepers at 100 Hz take the lock table's partitions 6,400 times a second on a crowded cell. |
| Sleepers wait for an advisory lock of the mover | Rejected on paper: its release wakes all of them, and a bulk statement sleeps again at its next row. |
| The mover lists the blockers in a table | Rejected on paper: a transaction at `REPEATABLE READ` would not see the list. |
| **The mover writes a bit per blocker's pid into a sequence, every 20 ms** | Chosen. A collision ends one more delay than necessary. |

The freeze is such a waiter, so no separate step has to end the delay before an attempt, and the delay continues after an aborted one.
A sleeper looks like a long writer. The mover therefore subtracts 1 s from the writers' ages, until two attempts have failed.

## The rule

| Option | Result |
|---|---|
| A token bucket per session, like a virtual machine's limit per processor | Rejected. A router's backend serves many clients, so a light one would pay another's debt. |
| A sleep per row, with the sum in a setting | Rejected. A rollback to a savepoint resets the sum, and with it the limit of 1 s. |
| **The transaction does not end before its start plus its rows times the row delay, at most 1 s** | Chosen. The limit needs no state, and a writer that is slow anyway waits less. |

The row delay follows the rate of changes in the log, each second. Following the rounds would be too slow: the right delay for 64 writers is six doublings from that for one, and an overloaded round took 14 to 20 s.
A simulation in `policy_test.go` reaches rounds of 170 to 190 ms after 68 s for a bulk job at 2.5 times the target's capacity, 23 s for 12 writers at 1.6 times, and 47 s for 200 single-row writers at twice.

## Cost

Without back-pressure the predicate `is_write_delayed` is the constant false, and the planner removes the call. `test/budgets` counts, for a write transaction of a tenant whose move is ready, in thousand instructions:

| Protocol | Before | After |
|---|---|---|
| Simple | 760 | 760 |
| Extended | 849 | 847 |
| Prepared | 566 | 566 |

With it, each of the tenant's rows costs one query of a small table in its transaction's first second, and the mover holds one more connection. That was not measured.

## What failed

The first run restarted the job as soon as the delay began. The catalog's digest covers the fence's functions, and the new predicate was not among its exceptions.

In one of six runs of the slow-link test on saturated cores, back-pressure limited a tenant with 50 writes a second to 17, although the rounds were slow because of their round trips. A round's first 60 round trips no longer count.

A new mover at first waited for two slow rounds again. With a backlog of 40 s those took 79 s and over a minute, while the writers ran at full speed. It now resumes the delay that the source has recorded.
That delay is not adjusted until the round ends, so in the same case the first two rounds still took 80 s and over a minute: the writers made 72,000 rows in all instead of 117,000, and the move had not finished 145 s after the restart.

## Judging a round while it runs

Waiting for two slow rounds took 34 to 75 s, since an overloaded round is longer than its predecessor. Three signals are available before a round ends:

| Signal | Result |
|---|---|
| The round's age alone | Not built. It is a sound lower bound, but a stall of the target looks the same, and a large backlog is only noticed after three quarters of its keys have arrived again. |
| Progress within the round | Not built. It needs transactions of bounded size, and so more commits and more conflicts between the parts of a table. |
| **The measured cost of its keys, divided by its connections** | Chosen. A stall raises no cost before it ends, so one round suffices. |

A new mover knew no cost. Storing it with the delay would have covered only a mover that fails during back-pressure. Instead a round first applies 128 keys of each unmeasured table that has more than 512, and an eighth of the round's.
That also divides a backlog of up to 2,000 slow rows among all connections, where it used to take one.

My first version probed every table with more than 256 keys, and used every result. On cheap tables it measured cold connections, so one transfer got 12,800 of 21,800 keys, and small tables were divided
and then conflicted on exchanged unique values. The catch-up benchmark took 1.34 s instead of 0.84 s, in one run each. A result below 0.6 ms a key is now discarded.

| Simulation of `policy_test.go`: time with back-pressure until the rounds are short | Before | After |
|---|---|---|
| A bulk job at 2.5 times the target's capacity | 68 s | 27 s |
| 12 writers at 1.6 times | 23 s | 18 s |
| 200 single-row writers at twice | 47 s | 31 s |

On a cluster, two routed clients inserted up to 500 rows/s into a table of which the target applies 320. The mover was down for 10 s, and the cutover was requested before its restart. One run each, at a load average of 100:

| | 16e3dae3 | Now |
|---|---|---|
| Back-pressure begins after | 133 s | 7 s |
| The tenant has moved after | Not within 240 s | 60 s |
