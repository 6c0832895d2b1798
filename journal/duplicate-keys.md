# A tenant key on two cells

## Problem

A cell accepts a sign-up under any key that it has no fence row for. The controller searched the other cells before it claimed a key, and
fenced the key there afterwards. A sign-up that was uncommitted during the search was therefore accepted, and routers sent its customer to the
other customer's data until the next scan, 0.5 to 3 s later. `TestDuplicateTenantKeys` recorded that as the expected result.

## Options

Only the last was built.

| Option | Why not, or why |
|---|---|
| Scan more often | It shortens the window and does not close it. |
| Fence the key on the other cells before the claim | Two cells that find the key at once would fence each other. |
| Withhold the route until every open sign-up on the other cells has ended | One long transaction would delay all new tenants. |
| Claim without a route, fence the other cells, search them, publish; and check the key again at the sign-up's commit | The late sign-up fails, and the first customer keeps working. A new key costs a second write to the authority, and a sign-up one unlogged row. |

The commit's check has to see a registration that follows its snapshot. A probe of the primary key does, but it would also fail a REPEATABLE READ
sign-up that calls `tenant create` before its commit. So the check first reads the filter, which a new table lock makes current and which has no bit
for an active key. The same lock tells the controller which commits are in progress.

Not closed: both cells accept direct writes until one of them is scanned, and a cell that does not answer within 2 s is skipped. The alternative is that
no tenant can sign up while any cell is down.
