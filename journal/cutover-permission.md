# A window and a hook for one cutover

**Problem.** An operator promises a customer a period, and must move the tenant's files first. Only the fleet had windows, and the webhook could not hold anything.

**The end of a window is checked at the commit.** The fleet's windows only gate the start of an attempt. A customer's window also aborts an attempt that is undecided at its end, as an expired request does.
`move cutover --cancel` uses the same rule: it stores a request that expired in 1970, so that no controller's clock can still find it valid.
It also makes the move manual. Otherwise an automatic move would cut over at once, which nobody who types "cancel" expects.

| Where the hook runs | Result |
|---|---|
| As a gate of the mover | The mover would need the URL, which is a secret, and a new mover would lose the timeout's start. |
| In `PrepareCutover` | The call would run directly before the pause, with the other gates ageing meanwhile. |
| **On the coordinator, with its state in the move's record** | Chosen. `PrepareCutover` only reads that state. |

A timeout could fail the move, or cut over anyway. The first discards hours of copying, and the second defeats the hook. So the move stays at `ready`, and the operator decides.
An approval ends when the cutover is no longer due, because files that were in place last night need not be tonight.

The hook does not withhold the permission before `ready`. Back-pressure needs that permission, and may be needed to finish the verification.
