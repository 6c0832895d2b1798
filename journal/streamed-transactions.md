# Streaming of large transactions

## Problem

All moves of a cell share one slot, and a round waits for its marker. The server decoded a transaction only at its commit, so every marker waited behind
all of a bulk write. A small tenant's lag reached 128 s during an update of 2 million rows of another, on a machine that was short of CPU.

My first guess was that the bulk tenant's rounds held the target's connections. A probe that wrote one row of the small tenant and waited for it showed otherwise. It waited once, for 12.3 s, from the
commit until the walsender had replayed its spill files. During the rounds that followed, no probe took over 1 s: a round uses eight connections, the pool has nine by default, and it serves its waiters in order.

## Options

| Option | Result |
|---|---|
| Spool in the background, so that the reader never blocks | Not built. The walsender waited for the reader in 4 of 10 samples, and read its spill files or decoded in the others. A bulk write of a tenant that does not move would gain nothing. |
| A slot for each move | Not built. Each slot decodes the whole log, bulk writes included. |
| Protocol version 2 with streaming, and spool the keys at once | Rejected. A round could settle a spooled key before its transaction has committed. |
| Streaming, and hold the keys in the mover until the commit | Chosen. With the same 2 million rows, no probe took over 1 s. |

Each figure is one run at a load average of 70 to 130.

The keys of open transactions stay in memory up to 16 MiB, about 220,000 short keys. A lower limit would send every batch of an ordinary bulk job through the spool, where it makes
a round incomplete. Above the limit they are compressed into an unnamed file, because a transaction has no bound. A file is no state: the slot is not confirmed past a commit
until its keys are in the spool, and after a reconnection the server sends an open transaction again from its start.

The reader's session lowers `logical_decoding_work_mem` to 8 MB. A marker can still wait for one part, and the default of 64 MB has about 200,000 narrow rows.

The keys of a subtransaction that rolls back are kept. `pgoutput` labels a message with the ID of the top-level transaction, so they cannot be told apart, and a needless key only copies a row again.

## What remains

- After a reconnection the server cannot stream until it has reached the confirmed position, and spills meanwhile. A transaction that commits soon after is sent at once.
- Two tenants in bulk can hold all of the target's connections. A third tenant's round then waits for one transfer of each step.
