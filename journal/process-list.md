# Listing the fleet's processes

**Problem.** With every router and mover dead, the dashboard said "Live" and "healthy". No record showed a router, or any process's version.

| Option | Result |
|---|---|
| Each process writes a record to the authority | 200 routers would add 100 writes a second. |
| Ask the coordinator | It knows the routers, but a mover calls any controller, and a new coordinator knows no dead router. |
| **Each controller stores its callers when that set changes, and a small record every 2 s** | Chosen. A reader merges the records, and takes the callers of a silent controller as down unless another has heard them. |

A process that announces its shutdown is stored as stopped, and not deleted. Otherwise the controller that it had called earlier would list it as down for an hour.
