# The application's own setting names the tenant

**This is not in the product.** An independent test found a wrong result (below), so the code is kept in [bench/router/application_options.patch](../bench/router/application_options.patch), with its tests and a script that reproduces the fault.

**Problem.** An application with row security already assigns its tenant to a setting such as `app.current_org`, and had to assign `cellshift.tenant` too.

| Option | Result |
|---|---|
| Rename the router's setting: answer the `SET` in the router, and let the guard assign both | Not built. The guard assigns the canonical key, and for the session where that saves work. The policies would see values that the application has not assigned, and every form of the guard would change. |
| Keep it an ordinary setting, and treat each assignment as a change of the tenant too | Chosen. The prelude and the session's settings already carry it to each backend, so the policies see what they would on a direct connection. `SET LOCAL` costs its round trip, as before. |

## Conflicts

An error at each assignment that differs from the other setting would refuse a client that changes both for its session, one after the other. So the router follows the application's value through commits, rollbacks and savepoints,
and fails the first query that would run while the two differ. An assignment fails at once only if it would replace a tenant that was named in another way alone, such as the database name.

A check on the cell after every statement would be exact, but adds a query to each request and cannot follow a statement inside a query string. It runs only after a statement that can reach code which assigns a setting.

## The open fault

A function assigns the setting inside a query string with several statements that ends its transaction. No check follows there, so later queries read an old copy of the other tenant instead of failing with 22023.
