# The duration of CI

**Problem.** `.ci/run` took 38 minutes on 32 cores, and every submission waits for it. The aim is 20. It ran four passes in sequence: the Go tests on PostgreSQL 15 with the race detector,
the same on 18, 694 scripts, and the time limits.

**What a test costs.** The steps of one minimal script on a loaded machine, one run:

| Step | Wall time | CPU time of all processes |
|---|---|---|
| `local up`, with two `initdb` | 1.0 s | About 1.9 s |
| `tenancy apply` and two `cell add` | 1.8 s | About 2.4 s |
| A move with its cutover and purge | 1.1 s | About 1.5 s |
| Each second of waiting | | 0.13 s |
| Any command, even `cellshift version` | 70 ms | 84 ms, of which 51 ms were the start-up of `go-runewidth` |

132 scripts took 21 s on average, so most of a script's time is waiting.

**Kept.** They were timed only together, on an idle machine, because a full run needs the whole machine for half an hour.

| Change | What it does alone |
|---|---|
| A newer `go-runewidth` | Removes those 51 ms from every command and process |
| One test binary for all packages | Links 2 binaries instead of one for each package and pass |
| The passes overlap, and a cluster beyond the first ten starts only while a fifth of the CPU time is idle | Waiting scripts fill the idle time of the Go tests. Unbounded parallelism had [starved logins](bugs/tests-overload-machine.md). |
| Files in `/dev/shm` | A profile had 7% of all CPU time in ext4's search for a free inode. The scripts no longer wait for `fsync`; the Go tests' servers never did. The time limits and the demo stay on disk. |
| `test/manyrouters` runs once on 18 | Its run with `-time-limits` has all assertions of the other. |

**Result: a miss.** One run on an idle machine, with more tests than before:

| Part | Ended after |
|---|---|
| Lint and builds | 37 s |
| Models | 688 s |
| Packages outside `test/`, on both versions | 1,021 s |
| Suites on 18, and on 15 with the race detector | 1,191 and 1,226 s |
| Scripts | 1,456 s |
| `test/manyrouters`, the time limits and the demo | 1,724 s |

**A wrong guess** was that waiting dominates the whole run, so that overlapping would nearly halve it. That holds for the scripts. Ten clusters of the Go tests, beside the other packages, already use 85% of the cores,
because most live for only 5 to 10 s and start-up is their largest cost. The first 20 minutes are therefore bound by the CPU.

**Not done.**

- Replacing `sleep`. Those of 5 s or more sum to about 20 minutes, which is under half a minute at 48 scripts a time. Most of those that were read give a fault time to appear, and so have no condition to wait for.
- Data-driven cases on shared servers. A search found only 25 scripts that use no move, router or restart. They would save about 150 CPU-seconds.
- A template for `initdb`. Copies share a system identifier, by which Cellshift recognizes a physical copy of a cell.

**Next.** The fence's installation is the largest fixed cost, and installing only the features that a tenancy file needs would cut it for every test. The scripts get few slots until the Go suites end, and then leave a tail of four minutes,
of which `sequences/standby-read-of-new-sequence-returns-future-position` alone can take all. The last part runs alone by design.

## Intermittent failures, and a lower load

With 731 scripts, one full run took 43 minutes before its last part. Three runs in a row each failed in one or two different tests. The last two were a real defect, which left a [full volume full](resource-failures.md) in 2 of 32 moves,
and a test's race that showed once in 60 runs. The machine was 95% busy, with two runnable processes for each core, and such delays widen every race.

So eight clusters now start unconditionally instead of ten, and a further one needs a quarter of the CPU idle for 300 ms. The one run with these values, at adb07308, was about 80% busy and passed in **50 minutes**.
One pass does not show that failures have become rarer. The aim of 20 minutes is missed by more than before: the suites need about 1,100 core-minutes.
