# How a transfer recognises the rows that it has written

**Problem.** After its writes, a transfer assigns the `shared` rows that it has inserted, and searches for older rows that name their keys. It told the two apart by `xmin = pg_current_xact_id()::xid`.
A frozen row keeps its `xmin`, and a cell with 40,000 writes/s reuses each 32-bit ID every 30 hours. In a chunk with an open range, the chance of a match is the residents' distinct IDs / 2^32: 2% for 100 million rows. [A match deleted a resident's row](bugs/wrapped-counter-deletes-resident-row.md).

No SQL function reads a row's frozen bit, and `COPY` has no `RETURNING`.

| Option | Result |
|---|---|
| Also compare `cmin` | Not exact: an earlier transfer has used the same command IDs. Not built. |
| Select by the keys that were sent | Exact only for unique keys, and every chunk would decode and resend its keys. Page ranges and spilled rows do this already. |
| Count the matches afterwards | A refresh writes fewer rows than it was sent, and one wrong count would repeat the transfer without end. Not built. |
| Look each row up under the transaction's first snapshot, through a cursor or a second connection | Exact everywhere, but a statement for each row, or one more connection for each transfer. Not built. |
| **Assert before the writes that no selected row has the ID, and otherwise take another** | Chosen. A frozen row cannot appear later, so the test is exact, and a repetition always succeeds in the end. |

`xmin` now counts only among the rows that an item selects. A repetition first consumes 1, 2, 4, ... IDs, because adjacent rows often have consecutive ones: 5,000 take 13 repetitions.
`detached_parent` and `row_assignment` have a 64-bit `transaction_id`.

**Cost.** `BenchmarkRound`, changed to replace 128 keys of a parent table without a foreign key, on a saturated machine. Target CPU in µs per key, three alternating runs:

| Before | Cell before its first wraparound | After it |
|---|---|---|
| 135, 122, 144 | 147, 133, 152 | 151, 141, 150 |

A table without children, unenforced references or assignments gets no statement. After a wraparound, a chunk of a `shared` table, or of a parent without a foreign key, scans its range on the target once more. That was not measured.

**What remains.** A *range* of children is not asserted, because that would add a scan of all residents' rows. A resident's row that really dangles, and that preflight has missed, is therefore overlooked with a chance of 2^-32.

## The other uses of a 32-bit ID

They were reviewed by reading, and left unchanged.

| Use | After a wraparound |
|---|---|
| `xmax`, `backend_xmin`, lock and slot IDs | Freezing clears them, or they belong to running transactions. |
| A catalog row's `xmin` as its version | Two versions are equal with a chance of 2^-32. |
| `age(xmin) <= 0` for the objects that a DDL statement has changed | It also selects half of the frozen rows, so unchanged objects are examined again, and an old partition is recorded once as attached. |
| `list_filtered_tenants`, the release of preflight's assignments | An old row can count as new. The tenant stays in the filter, or its rows are assigned again. |
| A seal against a row's `xmin` | `find_latest_writer` gives an upper bound. |
| The read-back, the recheck of a deferrable index, the images of adopted rows | A match causes a mismatch and a retry, was seen by the check before the write, or deletes an image that equals its row. |
| The functions that an installation has just created | With a chance of about 2^-32 for each function, the installation fails and is repeated, or revokes a grant to `PUBLIC`. |
