# A sealed tenant without a quorum

## Problem

The authority's commit was the only event that could end a seal. With two of three controllers killed during the freeze,
the tenant was refused for the whole outage, although the mover and both cells were up. The promise is at most 5 s.

The mover cannot simply unseal: its commit request may have been stored, and a controller may be activating the target.

## Options

| Option | Outcome |
|---|---|
| Unseal after a timeout, and let the authority refuse a late commit | Depends on clocks. Not built; the model's `VOID_BEFORE_UNSEAL` shows two owners without a void. |
| Commit on the target instead of in the authority | No tie at all, but routes would no longer have one authority. Not built. |
| Void on the target, then unseal. After a failover of the target, an activation first makes the source's seal irrevocable. | The planned design. On paper the source's compare-and-swap can itself be lost in a failover of the source, so two recoveries can reach opposite verdicts, and the authority must arbitrate anyway. Not built. |
| **Void on the target, then unseal. The drain record names its timeline, and both the void and the activation require that timeline.** | Chosen. |

With the chosen rule, the tie is always broken by one row on one timeline. A promoted target does neither, so the void need not wait for
asynchronous standbys. The authority then rolls the commit back, by the same path as a voided commit, and its compare-and-swap decides between
that rollback and the completion of an activation on the old primary. The operator's return after a lost final round now uses that path too.

It costs two things. A failover of the target between the drain and the activation now repeats the attempt, where it used to finish it.
And a failover of the target together with a lost quorum still leaves the tenant sealed until the quorum returns.
The normal pause has no new round trip.

## What the model showed

Seven guards are new, each with a counterexample. Two more switches had none at first:

| Guard | Finding |
|---|---|
| `FIRST_DRAIN_TIMELINE` | The model's mover could lose the authority's answer but not its own request, so it never repeated an undecided attempt. With that fault, a second drain on a promoted target would hide a lost void. |
| The epoch check of a reinstatement | None with 2 leases and 2 attempts. The condition stays, without a switch. |

Voids in the existing bounds multiplied the states: 2.1 to 9.5 million for 3 leases without a failover, and the search with
2 leases, 2 attempts and a failover had not ended after 150 s. The test therefore keeps the old bounds without voids, and adds four smaller ones with them.
It took 53 s against 29 s before, on a machine that other work was loading unevenly. These larger searches, with every attempt voidable, passed once:

| Leases, attempts, failovers | States | Search |
|---|---|---|
| 1, 2, 2 | 4.9 million | 33 s |
| 2, 2, 1 | 44.8 million | 262 s |
| 3, 3, 0 | 59.1 million | 268 s |

Reading the restore against the new protocol found a loss of data: a backup with an open commit, a source that was unsealed
afterwards, and a reconciliation that would seal it and activate the stale target. The restore now rolls such a commit back.
The restore is tested on real processes, and is still not in the model.

## Measured

`go test -v -tags=failpoints ./test/faults -run WithoutAQuorum`: 100 writes/s through routers, loopback, PostgreSQL 18, a shared machine, one trial each.

| Fault after the seal | Longest write, ms |
|---|---|
| All controllers killed; the mover voids | 1,472 |
| Two controllers and the mover killed; the third voids | 1,477 |
| The same after the commit; the third activates | 1,029 |
| The mover dies between its void and its unseal | 1,644 |
| The controller dies between its void and its unseal | 1,495 |

Routers held new transactions for 2 s after the start of an attempt whose end they did not see. That is now 1.5 s.

## Still open

A client of the `direct` package that has fetched the route of a commit which is then voided follows no hint. It is refused until the quorum returns.

## A restored target

A disk copy from between the drain and the void is on the drain's timeline, so the target accepted the activation. The first remedy asked the source for 400 ms whether it had been unsealed.
With the source down, `TestTargetThatLostAVoidToAnOldDiskIsNotActivated` activated the target without the source's later write.

| Option | Outcome |
|---|---|
| Wait for the source's answer | Not built. A dead source would block every recovered commit, and "still sealed" proves nothing while an unseal is in flight. |
| A token in an unlogged table | Not built. A copy of a cleanly stopped server keeps it. |
| **The attempt's record names the postmaster's start time, beside the timeline** | Chosen. A restore needs a restart. The question to the source is deleted. |

The model now has the restore. It also shows why the authority must not give an undecided attempt to a second request: the copy can predate the record, a second execution
writes a new one, and the first execution's delayed unseal then makes two owners (`SINGLE_EXECUTION`). That replaces the guard `FIRST_DRAIN_TIMELINE`.

The cost is that a plain restart of the target between the freeze and the activation rolls the commit back, and that without a quorum such a target cannot void either.
A virtual machine that is restored with its memory keeps its start time; [restored-cells.md](restored-cells.md) covers that.
