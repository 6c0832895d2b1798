# The target differed unnoticed

**Found by** the independent checks of field failures, migrations and the documented limits.

**Symptom.** Another column order swapped debit and credit. An invalid unique index, a partition's own unique index, `lc_monetary`, an older extension and a server's custom setting each changed results after a move.

**Cause.** The comparison omitted them.

**Fix.** They are compared. A newer extension is accepted, since a newer server brings one. `pg_settings` omits custom settings, so their names come from the definitions that read them.

**Tests,** in test/bugs: `preflight/column-order-swaps-values-after-cutover`; `indexes/invalid-unique-index-passes-comparison`, `partition-constraints-are-not-compared`, `lc-monetary-is-not-compared`; `preflight/extension-version-is-not-compared`, `server-custom-setting-is-not-compared`.

**Cost and remainder.** Such cells need an entry under `allowed_differences`. A server's custom setting that only a client's own SQL reads is still not compared.
