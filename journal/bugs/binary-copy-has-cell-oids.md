# A binary `COPY TO` had the cell's OIDs

**Found by** the tester of [the numbers of types](type-oids-across-connections.md), as a regression that needs no move.

**Symptom.** psycopg left the elements of an enum array undecoded.

**Cause.** It selects their decoder by the OID inside the array. The router translates values by their description, and `COPY` has none.

**Fix.** The router first has the server describe the `COPY`'s query, or a `SELECT` of its columns, in the same round trip. For a whole table it also reads the names of the generated columns, which `COPY` omits.

**Rejected.** Recognizing arrays by their bytes changes a `bytea` that holds one.

**Cost,** not measured. Rows with such a column are buffered. The error for an unknown column has the text of a `SELECT`, and errors in the query have no position.

**Not fixed.** A `COPY` in a string of several statements, whose earlier statements can create its table. psycopg does not accept that.

**Tests.** `types/binary-copy-returns-undecoded-enum-array`, `TestBinaryCopyHasTypeNumbers`.
