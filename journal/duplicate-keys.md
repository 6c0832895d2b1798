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

## Chosen keys on one cell

While no controller ran, two cells could accept one chosen key for any length of time, and an operator then had to delete one customer's rows. Now only a sign-up cell accepts a key that is neither generated nor registered,
so that cell's primary key decides without a controller. The check is part of the sign-up's existing deferred trigger. It adds a read of a table with one row to each sign-up, and no cost to other writes.

| Option | Why not, or why |
|---|---|
| Only the first cell, always | `cell add` of a database that is already a shard would stop its sign-ups, and so would an upgrade. |
| Refuse moves until `sign_up_cells` is declared | The fault needs no move, and an application with one database would need a line that has only one right value. |
| Require `tenant create` everywhere | Every sign-up would depend on the controllers. |
| **The first cell, and those that had tenants when they were added; `sign_up_cells` overrides it** | No existing sign-up stops, and an application that starts from one database is safe without a declaration. |

I expected to delete the handling of duplicates, and could not. Several sign-up cells remain possible, a client can choose a UUID, and the change from one sign-up cell to another is not atomic.
Cells that had tenants at their `cell add` stayed exposed until someone read the manual. So preflight now has the second option in a narrow form: it refuses a move only if both of its cells accept chosen keys, and the root's key is
no UUID and has no sequence. An application with one database, or with generated keys, needs no line. That reports the fault and does not remove it: the cells are exposed until the first move between them, and an explicit key in a `serial` column is not detected.

## One sign-up cell in every fleet

That left the default unsafe for a fleet that starts from several shards, and for every upgraded one. Now only the first cell is a sign-up cell by default.

| Case | Options | Choice |
|---|---|---|
| `cell add` of a shard with chosen keys | Closing it stops an application that is not routed yet, and leaving it open is the fault. | Refuse the `cell add`, which changes nothing, until the file has `sign_up_cells`. The shard's keys show whether they are chosen, so shards with UUIDs or a `serial` key need no line. |
| An upgraded fleet | An upgrade cannot be refused, and the old controllers reject the new key. A lease from the controllers would keep all cells open while one runs, but would depend on a clock. | Close all but the oldest cell. It is an upgrade step, and the refusal names it. |
| A change of `sign_up_cells` | The new cell used to open at once, also while the old one was unreachable and open. | It opens after the others are closed and their keys are registered. A sign-up locks the policy's row, so the closing waits for it, and an older snapshot fails. |

The policy is now saved after the cell's first shares. It used to be saved with the fence, and a cell that `sign_up_cells` did not name refused the keys of its own sequence in between.
The check of moves is deleted, since no fleet has two sign-up cells without the declaration.

Most tests insert tenants on both cells, so their default declarations have `sign_up_cells: ["*"]`. The test of the default is `sign-ups/sign-up-without-controller-has-two-owners.sh`.

## Explicit keys on the sign-up cell

The sign-up cell accepted every key, also one that another cell's sequence had issued (`sign-ups/explicit-key-is-issued-by-other-cell`). Only the last option was built.

| Option | Why not, or why |
|---|---|
| Refuse every number that the cell has not issued | It stops fixtures with the key 1, and chosen numbers beside an unrelated `key` sequence, although no other cell accepts them. |
| Refuse foreign numbers above the current base of the shares | This was my first version. An explicit ID raises the base on one cell while another still issues from its share below it. |
| **Refuse foreign numbers above the base of the cell's first share** | Each number has one cell that may accept it. A single cell, and one of several `sign_up_cells`, skips the check. |

## One reservation instead of each cell's reading of its shares

That option let each cell infer from its own shares which numbers the others can issue. The inference was wrong whenever two cells differed: during a `cell add`, on a sign-up cell with a later first share,
after a renaming or replacement of the sequence on one cell, and while a new authority knew only one cell. It also trusted every `key` sequence and every sequence of the root table, although the shares of two sequences intersect.

| Option | Why not, or why |
|---|---|
| Treat each of those cases | Tried. A `key` sequence that is renamed on one cell, and the first 10 s of a new authority, stayed open. |
| No exception for sequences | The least code, but an upgrade would stop the sign-ups of a `serial` key on all cells but one, and `"*"` would then remove all protection. |
| A bit instead of a range | It needs the same ordering between cells, and stops fixtures with small keys. |
| **Store the reserved numbers in each cell, let them only grow, and store them on the sign-up cell first** | No cell's answer depends on another's catalog or on the list of cells. Only the key column's sequence counts, by its dependency and not by its name. |

`key` sequences lose their exception; `OWNED BY` or `sign_up_cells: ["*"]` restores it. A closed cell now also accepts the unissued numbers of its share, which no other cell accepts, and which a client that allocates blocks of IDs uses.
