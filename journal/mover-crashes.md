# A job that crashes its mover

## Problem

A panic is recovered, and fails its job after three tries. A stack overflow, a concurrent map write or an out-of-memory kill ended the process instead, and then each mover that took the job, with all of its other jobs.

## Options

Only the last two were built.

| Option | Verdict |
|---|---|
| The scheduler counts the movers that a job has lost, and runs suspects one at a time | It cannot tell a crash from a `SIGKILL` or a lost host, so three of those would fail a move of hours. Innocent jobs would wait for their turn. |
| A supervising process | It sees the exit status, but a control group can kill it too, and every signal to a mover would need to reach both processes. |
| `RLIMIT_DATA`, which turns the kill into a fatal error | The limit also counts the memory that the runtime has released. |
| **The runtime's crash report names the job** | Chosen for fatal errors. A goroutine's label is inherited, and printed with `GODEBUG=tracebacklabels=1`. The next process reads the report from a file. |
| **Interrupt the jobs in turn before the kill, and measure what each frees** | Chosen for memory. Heap profiles have no labels, so this is the only attribution that is no guess. The other jobs lose at most a try. |

The count is kept by each mover, so n movers can crash up to 3n times. A count in the authority would need a report of a lease that has already been replaced.
A goroutine that several jobs share has the label of the job that started it.

## A wrong assumption

The systemd units did not restart a process that had exited with status 2, which is that of a usage error. It is also that of every crash of a Go program.
