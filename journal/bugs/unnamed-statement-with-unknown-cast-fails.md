# A statement that casts a parameter to unknown failed on a second backend

**Found by** an independent test.

**Symptom.** `SELECT $1::unknown` failed with `XX000` if it was bound on another backend than it was described on.

**Cause.** The router repeats a Parse with the described types. The server describes that parameter as `text`, and cannot cast a declared `text` to `unknown`.

**Fix.** The types of a statement with such a cast are inferred again. Its description is still compared.

**Cost.** One search of the text for each first description of a statement.

**Tests.** `test/bugs/sessions/unnamed-statement-with-unknown-cast-fails.sh`.
