# The reference scan of a large tenant

This entry has two steps. The first bounded the scan and started it early; [the second](#the-checks-in-the-chunks-pass) replaced it.

## Problem

A move scanned the tenant's references twice, in preflight and before the cutover, and the copy waited for both. One statement also read every row that
names a small table: ranges of the referenced table bound nothing when 100 members have a billion notes. Nearly all of those referrers are the tenant's own.

## Which check can move into the copy

| Check | Who can break it later | So |
|---|---|---|
| The tenant's rows name only rows that move, or equal ones | The tenant, whose writes are logged | A scan at any time, and then every round |
| No other row names the tenant's rows | A neighbour, a `local` table, a row without a tenant. None of these is logged. | Only a recent scan helps. |
| No resident names a key that the tenant brings | | It needs the complete copy. |

| Option | Result |
|---|---|
| The checks in each chunk's own pass, and no scan at the gate | Not built. A neighbour's reference from after the chunk would pass, however long the move then waits for its cutover. `TestCutoverAndRevertWaitForBrokenReferences` requires that refusal. Rounds would also pay for their checks during the whole move. |
| The fence logs a neighbour's reference to an exporting tenant | Not built. It adds a lookup for each foreign key to every neighbour's write, and misses `local` tables. |
| The gate's scan starts at 60% of the copy, if the cutover is allowed by then | Chosen. The gate already reused a slow scan for four times its duration, and the same rule applies. |
| Preflight of `move start` reads two ranges of each table | Chosen. It still finds a fault of the schema or the rules before the copy. A single row is found at the gate, where the move waits and keeps its copy. |

The early scan ends earlier than the gate's did, so a neighbour's new reference has a longer window. The purge refuses it, as it does one from after the flip.

The tenant's own references stay exact, under two conditions. Rounds used to check only the keys of copied chunks, and now check all. And a round lists the descendants of a
departed parent only if the target has that parent, so the scan starts after a complete round that follows the copy of every parent table.

## Bounding a statement

| Reference | Statements |
|---|---|
| The referenced table is one chunk, or a key has more than a chunk of referrers, and the tenant has an eighth of the referencing table | One for each range of that table, over all tenants |
| No index on the referencing columns | The same |
| Otherwise | One for each range of the referenced table, divided by a hash until a part has about a chunk of referrers |

Ranges of `ctid` would be sequential and need no plan, but an update can move a row into a page that was already read.

**Wrong first version.** I added the range to the join's condition. That lets the planner start from the referenced table for each range, and one statement
read 194,000 pages. With the range behind `OFFSET 0` it read 15,500. I had also used child ranges for large referenced tables, which costs a lookup for each neighbour's row.

The owner of a referrer below a parent rule is now looked up once for each parent, and not for each row.

## Results

Pages from `pg_stat_statements`, PostgreSQL 18. The first row has 400,000 notes by 97 members. The others are one scan of a 600 MB tenant in `bench/move`'s default schema.

| Change | Measure | Before | After |
|---|---|---|---|
| Bounded statements | Pages of the largest statement | 419,049 | 2,810 |
| The same, with one lookup for each parent | Pages of the search for referrers | 2.9 million | 1.6 million |
| Two ranges of each table in preflight | Pages of both directions | 2.8 million | 2.3 million |

The sample saves little at this size, where most tables have at most two ranges. With fewer pages, the search still took about 3 s of execution on a loaded machine.
A statement of index lookups still touches up to 170,000 pages, about three for each key of its range.

All changes together, with [this command](figures.md#against-plain-copy), in alternating runs on a quiet host:

| | Before | After |
|---|---|---|
| Start to flip, s | 25.0, 23.2, 23.1 | 18.7, 18.0, 19.7 |
| From `ready` to the flip, s, which is the early scan's gain | 5.3, 5.3, 5.5 | 0.26, 0.26, 0.32 |
| Copy and verification, s, which includes its cost | 16.3, 14.5, 14.5 | 16.2, 15.5, 16.9 |
| Before the copy and after the flip, s | 3.4, 3.5, 3.1 | 2.3, 2.3, 2.5 |
| The source's CPU, s | 59, 56, 53 | 43, 43, 50 |

Plain COPY took 11.0 and 13.8 s; my timeout cut short the second run's check of the rows. So the ratio fell from 1.7–2.1 to 1.4–1.7, and the aim of 1.2 is missed.
The scan still looks up each distinct key in both directions, and no second schema was measured.

## Not kept: advancing the target's slot more often

The reverse job decodes whatever the target's slot retains at the flip. I advanced the slot every second while it retained 32 MiB. In one move with a copy of 8 s, four advances
each read the log from its start, and the reverse job still restarted there. A restart position moves only to a record of running transactions that precedes the oldest open one,
and chunks took up to 5 s. An advance after the last chunk would work, but would delay the flip by about a second for each GB of log. Not built.

The option `origin = none` would let a reader skip the import cheaply. It would also skip what the fence logs in a subscription's transactions, so I did not try it.

## The checks in the chunks' pass

The early scan left three faults. Preflight took 340 s for 50 GB on a saturated machine. A cutover that was requested later, and every revert, still waited for a scan of the whole tenant.
And each reference read its rows again.

### Why a check at any time is enough

| Change after a chunk's check | Covered by |
|---|---|
| The tenant writes a row | Every round of every run checks its keys, before it is settled. |
| A referenced row leaves the tenant | The round has its key, or lists it as a descendant. That listing needs the ancestor on the target, so a chunk's check waits until the ancestors of its referenced tables are verified. |
| A row leaves the tenant and still names one of its rows | The round. The scan used to find this. |
| A copied shared row names another row | The round. The same. |
| A row that does not move changes on one cell | The last gate and the pause, as before |
| A neighbour names a row of the tenant | Nothing exact, before or now. It equals a reference from just after the flip: the old copy keeps the row, reverse replication does not delete it under a foreign key, and the purge is refused. |

The last row is the price. A large tenant's window was at most five times the scan's duration, and is now the age of the chunk's check. A background pass with 1% of the time shortens it for a move that waits.
A tenant of up to four chunks is checked again at the gate, which costs a constant.

A result is stored with its chunk, under a signature of the verification and the references, and the cutover hands it to the reverse job. What lives only in memory must not be stored:
a table with an external key, or with a violation in a round, loses its records before that round is settled.

A round's violation used to restart the scan. Now the next round checks the same keys again, so a transfer that takes two transactions costs no chunk. Above 10,000 keys the tables' chunks are checked instead.

### What an independent check found

My table had missed four changes that the scan at the gate used to stop. A second model made a large tenant flip after each.

| Change | Fix |
|---|---|
| A row joins the tenant, and another owner's row names it | The log does not tell a transfer from an update, but the target does: a round lists the keys that it lacks, and searches for their referrers. That is a statement on each cell for each changed table that is referenced. |
| One transaction gives a referenced unique value to a neighbour's row, under a deferred foreign key. **The target then had a dangling foreign key.** | A round reads the referenced values of the target's rows before it replaces them. |
| The tenant's application writes a `local` row, or one with a NULL owner | The gate searches those rows, whose number does not depend on the tenant. |

Still left to the purge: a row that joins in the final round, or while its own chunk is not copied, and a row that has no owner because its parent has none.

### One statement for a chunk

The statement groups a range by owner, collects the distinct keys of each reference, and counts the tenant's rows among them with one `= ANY` scan of the referenced index.
Only a reference that this does not clear runs the earlier statements, which name the rows.

| Option | Verdict |
|---|---|
| In the verification's own statement | Not built. It saves one scan of cached pages, but a failed or outdated check needs the separate statement anyway. |
| Under the verification's snapshot | Not built. The gate could then not wait for a check, because only the round loop offers snapshots. |
| A separate statement, right after the verification | Chosen. 2.8 s for 1.37 million rows in 400 tables, planning included, at a load average of 90: 2.0 µs per row. |

For a 10 MB tenant in 400 tables, planning a search for each foreign key was most of the source's time. A referencing table of up to 2,000 rows is now read whole, in its one statement.

### Preflight

A start used to divide every table and read two ranges of each, which for most tables was all of it. It now reads 1,000 rows of each. The search for collisions compares 2 million keys,
the smallest tables first, since names and addresses collide and live there, and samples the rest. The copy meets every other collision.

What still grows before the copy: the sample from which chunks are planned, 0.6% of a table's pages in one statement; the assignment of shared rows; and the search for residents under a `parent` rule without a foreign key.

### What is left against plain COPY

With [this command](figures.md#against-plain-copy), in alternating runs of 1 GB on a quiet host:

| | Seconds |
|---|---|
| Cellshift | 13.05, 13.40, 13.02 |
| Its preflight | 1.64, 1.84, 1.72 |
| Its phase `copying` | 10.94, 10.75, 10.91 |
| Plain COPY | 9.48, 8.65, 8.96 |
| `hybrid` | 8.95, 8.85, 9.14 |

That is 1.46 times either peer, and within the earlier range of 1.4 to 1.7, which was for 1.5 GB. The earlier build and a second schema were not run beside it, so **no gain in time is claimed** for this size.

The profile is one `bench/move basic -native-schema -size 700MB -unthrottled -streams 8` with its statements logged, at a load average of 70 to 90,
after the fix of [the merged ranges](chunk-bounds.md#the-planner-cannot-tell-a-scattered-key) and before the rounds read the previous rows.

| Work | Stream-seconds |
|---|---|
| The target's COPY | 48.6 |
| Verification, on the slower cell | 4.8 |
| The checks of references; 2.8 in the run before | 4.6 |
| Vacuum and analysis of the small tables | 6.2 |

All of it shares the 8 streams, which gives 8.0 s against the 8.6 s measured, and 1.3 times the COPY alone. Preflight and the gates added 3.2 s. So **the aims of 1.2 times plain COPY and 1.15 times `hybrid` are out of reach at this size**,
unless an insert gets cheaper or the other work leaves the streams. For a large tenant the vacuum and the fixed part vanish, and the limit is about 1.2.

### One generator

`tenancy.ReferrerSearch` replaced the search of the closure scan and the purge, that of a round's deletions, two for adoption, and those for unreferenced shared rows, left-over rows and contention.
They differed in whether a child without its parent counts as the tenant's, which is now stated once.
