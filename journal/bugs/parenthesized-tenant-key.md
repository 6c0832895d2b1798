# A tenant key in parentheses or in `CAST` was refused

- **Found by** a tester of the clients. JDBC's simple mode sends a parameter as `('1')`, and got 0A000.
- **Cause:** the scanner knew only a constant or a parameter with `::` casts.
- **Fix:** it also reads both forms, to a bounded depth, since the text is a client's.
- **Tests:** `test/bugs/references/parenthesized-tenant-key-is-refused.sh`, `TestReadOperand`. **Cost:** none.
