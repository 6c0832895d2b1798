# A restarted, promoted or lagging server trusted its own state

**Found by** the independent checks of administration, ownership and the documented limits. After `rsync` of a cold backup, a volume snapshot, or the promotion of an unlisted standby, two cells accepted a tenant's writes.
A delayed standby passed `check_owner`, and a `chown -R` stopped a cell that had never had a move.

**Cause.** The fence guessed from an inode's time and from the last replayed commit whether a start was a restore. No guess can be right: [a snapshot's disk is one that a crash could have left](../restored-cells.md#what-cannot-be-closed).

**Fix.** One rule replaces both guesses: a primary whose start time or timeline differs from the controllers' record serves nobody on its own word.

| Caller | On such a primary | On a standby |
|---|---|---|
| A router, for its session's tenant | Served. The router opens no backend there unless its routes are current, or every other cell has told it of later epochs, and the server owns no tenant below the epoch of its route. | Served after its barrier, as before |
| Any other write, `check_owner`, `is_owned` | Waits up to 5 s for a controller, and is then refused | Waits up to 1 s for the replay of all received WAL. Refused if the standby does not stream. |

A restored dump still refuses routers too, since its rows may be incomplete. On a confirmed primary the planner reduces the check to a constant, as before.

**What needed care.**
- [Waiting was rejected earlier](../restored-cells.md), because a waiting statement's plan can lack the seal that it has waited for. The plan now carries its admission generation, and the statement is refused if that has changed.
- Sessions outlive a promotion. So no plan of a standby is constant, and a router never uses a backend of a standby as one of the primary.
- A primary can flush half a record and then idle. The standby's wait therefore also ends when the replay waits for more WAL.
- The first version checked only the session's tenant, so a neighbour's routed transaction could write the departed one's rows. The router now asks the server about every tenant that has moved.
- A router records no confirmation, which would be a write by an application's role.

**Cost.**
- While the controllers are down, a restart or failover refuses direct connections, the `direct` package and router sessions without a tenant. If another cell is silent too, it refuses routers as well. With the controllers up, those wait for one reconciliation.
- `check_owner` can now wait, in those two cases. A standby that is disconnected, delayed or more than 1 s behind refuses guarded direct reads of all tenants.
- A plan that was made before the confirmation runs one more query per row until it is next invalidated.
- Two tests asserted that a direct connection is served after a restart without controllers. They now assert the refusal, and service through a router.

**Left open.**
- A restore with memory does not restart. It is bit for bit a pause, so only a clock lease could detect it.
- A router cannot ask a cell that was added after it was cut off.
- A standby that the DSN omits believes that it streams until `wal_receiver_timeout`, and no cutover waits for a cascading one. [Fixed later](cut-off-standby-passes-guard.md).

**Tests.** Under test/bugs: `administration/files-restored-in-place-*`, `operator/restored-cell-accepts-write-*`, and in `documented`: `volume-snapshot-*`, `unlisted-standby-*`, `delayed-standby-*`, `chown-and-restart-*`.
`TestWriteThatWaitsForAConfirmationMeetsItsSeal`, `TestUnconfirmedServerIsNotUsedWhileAnotherCellIsSilent`, `TestStandbyOfAManagedCellServesOnlyWhatItHasReceived`.
