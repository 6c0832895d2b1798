# Modelling the cutover

## Problem

Fault tests sample interleavings. The dangerous ones here need a command that is delayed across a second attempt
or a move back, plus a failover, and a random test rarely produces them. A model can search them all, but a model
that passes proves little: it may be unable to do anything wrong.

## Choices

| Question | Options | Choice |
|---|---|---|
| Data | Version counters per cell, or one bit | One bit per copy, "holds every acknowledged write". A write clears it on the other cell. The number of writes is then unbounded while the state space stays finite. |
| Delayed commands | Message channels, or late scheduling | Every command is one atomic step of its sender, and superseded movers keep running. A sender that times out and aborts behaves like a controller's recovery, which is already there. |
| Recovery | A liveness property with fairness, or an assertion | From every state, run recovery atomically and assert that the route's cell serves. It needs no cycle detection. |
| Vacuity | Trust, or mutation | Each guard has a switch, and the test requires a counterexample without it. Another run must reach epoch 3. |

## What the switches showed

The protocol kept its invariants in every run. The first version of the model, however, also kept them with four of its
20 guards removed, within 3 leases without failover and 1 lease with two failovers:

| Guard | Why no counterexample | Change |
|---|---|---|
| `CONFIRM_ONLY_FROM_ACTIVE` | A mover called `begin_export` once. The real one calls it again after each error. | A mover can restart its job under the same lease. |
| `CORRECTION_SESSION` | One reconciler per cell cannot be overtaken by itself. | A second controller can correct the row while the first is delayed. |
| `FORCE_SEAL_EPOCH` | The same, and it needs a move back. | The same, with 2 leases, 2 attempts and a failover. It is the longest search for a counterexample: 6.2 million states. |
| The state that an import requires | None was found, also after the changes above in the smallest bounds: generations already order imports. | Its switch was removed. The condition stays in the code and the model. |

`ACTIVATE_ATTEMPT` and `GENERATION_ORDER` need three leases; two give no counterexample.

Two of the guards are conditions on standbys. Without `SOURCE_STANDBY`, a standby that was disconnected before the
export began is promoted as `active`, the timeline check does not apply to that state, and two cells serve until a
controller seals it. Without `TARGET_STANDBY`, a committed attempt can never be activated.

## Cost

| Leases, attempts, failovers | States | Search |
|---|---|---|
| 2, 2, 1, with a reconciler that read the cell and the authority in separate steps | 8.8 million | 30 s |
| The same, reading both at one instant, as the code's revision check does | 3.3 million | 13 s |
| The same, with restarts and the second controller | 7.5 million | 28 s |
| 3, 3, 0, before restarts (passed; not in the test) | 5.7 million | 13 s |

Compiling the verifier with `-O0` for the small searches keeps each under 1 s.
