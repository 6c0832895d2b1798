# A frozen tenant took the pool of the `direct` package

**Found** as a lead, without a script. A write waited in the fence for up to 5 s with its connection, so a few writers delayed every tenant of the cell for the whole freeze.

**Fix.** The first attempt waits 100 ms in the fence, and later ones not at all. The rest of the 5 s passes between attempts, without a connection.

| Option, not built | Why not |
|---|---|
| A limit of connections for each tenant | It would slow a busy tenant that is not moving. |
| Only half of the pool may wait in the fence | A waiting write holds its row's lock, for which the other half can wait. |

**Cost.** In a pause above 100 ms, the function runs up to ten times a second, with a lookup of the route each time. A write can resume 100 ms late, or 1 s more while the controllers hang.

**Test.** `TestClient/frozen_tenant_leaves_the_pool_to_its_neighbour`. It asserts the waits' limits, not a measured delay.
