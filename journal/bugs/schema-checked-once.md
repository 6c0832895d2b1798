# Preflight's checks of the schema ran only once

**Found by** the independent checks of migrations and of field failures.

**Symptom.** A column added during a move left large objects or shared rows behind, or escaped a remap. A `tsquery` key lost writes, and a text copy changed a `tsquery`.

**Cause.** No gate repeated those checks. Keys are logged as text, which does not determine a `tsquery` or a `seg`.

**Fix.** `preflight.CheckCatalogs` is a gate of each cutover and revert. It also refuses those two types in a key, or in a table that is copied as text.

**Tests,** in test/bugs: `migrations/large-object-column-added-in-mid-move`, `reference-column-added-during-remap`, `shared-reference-added-in-mid-move`; `preflight/tsquery-key-loses-writes-of-move`, `text-copy-changes-tsquery-value`.

**Cost and remainder.** A few catalog queries before each attempt. The list names the lossy types that the check found; a list of safe types would refuse every third-party key type without a remedy.
