# A moved tenant after a failover

An exporting tenant is refused on a new timeline until a controller confirms it, because the promoted standby may have missed the seal. A moved tenant exports for as long as its reverse
job runs, by default a day. So after a failover it depended on the controllers, and its neighbours did not.

| Option | Result |
|---|---|
| Trust a synchronous standby | Rejected on paper. The promoted server cannot tell whether it was the synchronous one. |
| Start the check with the announcement of the cutover | Rejected on paper. That commit is asynchronous and follows the gate for standbys, so a standby could miss both it and the seal. |
| **An activation stores timeline 0, which needs no confirmation and cannot be sealed. `permit_seal` stores the real one before the gate for standbys.** | Chosen. Until then the row is as safe as an `active` one. The model keeps its invariants. |

A revert that is abandoned after that gate leaves the check on until the reverse job ends. So does a tenant that an earlier release has activated.
