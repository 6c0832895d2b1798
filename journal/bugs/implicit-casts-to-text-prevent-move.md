# An implicit cast to text prevented every cutover

**Found by** an independent test.

**Symptom.** With `CREATE CAST (uuid AS text) WITH INOUT AS IMPLICIT`, a move copied the tenant and then never cut over: `operator is not unique: unknown || uuid`. Such a cast from `bigint` or `oid` already failed `cell add`.

**Cause.** Cellshift's SQL passed values of other types to `||`, `quote_literal` and `quote_nullable`. Each has a variant for text and one for any type, and the cast makes them tie. No `search_path` hides a cast.

**Fix.** Each such operand is cast to text, which is what the polymorphic variants do themselves. The operands were found by listing every `||` in the SQL, and by running the unit tests of the fence, the features and the data path in databases with 21 such casts. There, only the tests' own SQL and dumps failed.

**Cost.** None.

**Open.** `identitySQL` in `controller/fleet` and the queries of `schema/catalog/digest.go` still lack their casts, so a cast from `bigint`, `oid` or `regprocedure` fails: `test/bugs/types/implicit-cast-from-bigint-fails-cell-add.sh`. The runs above included those casts.

**Limit.** Only the script guards new SQL, and only on the path of one move.

**Test.** `test/bugs/types/implicit-casts-to-text-prevent-move.sh`.
