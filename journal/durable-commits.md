# Commits that count as durable

## A cancelled wait for a synchronous standby

**Problem.** A cancel request ends a commit's wait for the synchronous standbys. The server then sends a warning and reports success, and nothing read warnings.
With the target's standby stopped and a watchdog that cancelled waiting commits, the route flipped. After the target's failover, the tenant had no owner.
Cellshift can send such a request itself: the controllers' standing session does at a timeout.

| Option | Result |
|---|---|
| Count an absent synchronous standby as lagging, in `get_replay_position` | Five lines, and the reproduction passed. It covers only the seal and the drain record, not the activation, a void, the sequences or an installation, and it misses `ANY 2` with one standby left. |
| Parse `synchronous_standby_names`, and compare the flush positions after each step | A second implementation of the server's quorum, and a call that each new step can forget |
| **Close the connection when the warning arrives** | Chosen. It is one callback in `pg.ParseConfig`, so it covers every session of controllers and movers, and costs no statement. |

The caller gets a lost connection, which every step already treats as an unknown outcome. The callback tests the warning's routine, `SyncRepWaitForLSN`, since the message is translated.
Sessions pin `client_min_messages`, because `error` would suppress the warning.

The commit is visible although it failed, so I also checked the steps that follow such a failure:

| Step | Why a repetition is sufficient |
|---|---|
| Activation, void, unseal, reinstatement, start and end of an import or export | A repetition that finds nothing to change still writes the lease row, so its commit waits. The controllers complete an attempt only after their own call has succeeded, never because they have read the state. |
| Seal, drain record | The attempt is aborted. The next one commits anew. |
| Rounds, chunks, the purge's deletions | They rely on the later drain record, or on the end of the import. |
| Registration | A repetition writes nothing, and does not wait. The reconciliation registers a lost row again, and a forced seal does too. |
| A router's void, on a client's backend | The warning is not read there. A promoted standby has another incarnation, so it refuses the activation without the void. |

Wrong guess: that a callback could not fail the statement, because the driver has already buffered the success. pgconn checks for a closed connection before each message.
`TestCommitFailsIfItsWaitForAStandbyIsCancelled` covers five ways to commit, of which all five succeeded before.

## A global replica applied commits that its home then lost

**Problem.** A snapshot shows a commit with `synchronous_commit = off` before it is flushed. A replica ran such a deletion's cascade, the home crashed, and the user returned without that cell's memberships.

| Option | Result |
|---|---|
| Force `synchronous_commit = on` in the home's trigger | The application can assign it again before its commit, and a cancelled wait stays. |
| Flush before the snapshot | It misses the commits in between. |
| Flush on a second connection, before the replica's transaction | No lock is held during the wait, but the home needs two connections for each replica, and a proof that both reach one server. |
| **End the snapshot's own transaction with a durable commit, before the replica's** | Chosen |

The replica's row locks are held during that commit, so it has a timeout of 1 s. After a failure, the next session first waits for the home without any lock.

**Cost.** A batch with changes adds one transaction ID, two WAL records and one flush on the home, and no round trip. An idle replica adds nothing.
