# A key such as `01` failed a transaction that computes a setting's name

- **Found by** the independent check of the core. `set_config('cellshift.tenant', '01', true)` beside `set_config('app.' || 'user', ...)` failed with 0A000.
- **Cause:** after a computed name, the router checks that the setting still names its tenant. It accepted only the canonical key, but the client's own call had put its spelling on the backend.
- **Fix:** the check also accepts the spellings that the transaction has resolved to that tenant. A change of tenant clears them.
- **Rejected:** assigning the canonical key before the check, which would hide what the check looks for.
- **Test:** `test/bugs/sessions/noncanonical-key-with-computed-setting-fails.sh`. **Cost:** none.
