# An unnamed statement changed its types between backends

**Found by** an independent test.

**Symptom.** A client described an unnamed statement, a migration changed a column from `integer` to `real`, and the client's binary `Bind` reached another backend. 250 was stored as 3.5e-43, and 100 was read as 1120403456.

**Cause.** The router parsed the text again, and the server inferred the types anew. Only named statements kept their parameter types and had their description compared.

**Fix.** Once its client has described it, an unnamed statement is treated like a named one: it keeps its parameter types, and fails with `0A000` if the description differs.

**Cost.** One more round trip to the cell if such a statement must be parsed again. A request that parses and binds together is unchanged.

**Test.** `TestUnnamedStatementKeepsItsDescribedTypes`.
