# `cell add` advanced sequences past what the schema accepts

**Found by** an independent test. After `cell add`, every new invoice was `INV-858993`, and a table partitioned by its ID refused all inserts. No move was needed.

**Cause.** A share's limit knew only types, references and two patterns of a default.

**Fix.** One query, `dependents.sql`, lists the checks, defaults, generated columns and partition keys on each column that holds a sequence's values, and derives a limit from their text where it can. The grants and a migration's initial range both use it.
`cell add` refuses a sequence with an object that it cannot bound, until the sequence has its own `MAXVALUE` or is under `allowed_sequence_jumps`.

Two options were rejected by reasoning. Evaluating each expression at candidate values would run the application's functions in every periodic check, and does not detect a truncation.
Only bounding a partitioned table gives 150 values to a share if four partitions of 10,000 are made in advance, so `cell add` refuses that too.

An independent test found two faults in the first version. It took `smallint GENERATED ALWAYS AS (id & 15)` for a limit of 32767, so now an operator that can reduce the ID prevents a derived limit.
And the declaration did not reach a migration's initial range, so each cell now stores it. Without it, a backfill in the table's own transaction still fails beyond 1/512 of the limit, as it did for `lpad` in a default.

**Cost.** One more catalog query in each check of a cell's shares: 40 to 60 ms for 400 sequences and 1,200 columns on a loaded machine, beside 50 ms for the list of sequences. None in a request.

**Not covered.** A limit that a later statement adds to a new table, whose initial range on a further cell is above it already (`late-format-truncates-numbers-of-new-table.sh`). Formatting outside the database.

**Tests.** `TestSharesStayWithinDependentObjectsOrReportThem`, `TestRangeOfNewColumnFitsItsDependentObjects`, and `test/bugs/sequences/sequence-jump-*.sh`.
