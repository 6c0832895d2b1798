# Two commands did not print one JSON object

**Found by** an independent test. `move restore --json` printed an array, and a failed `migrate --json` nothing.

**Cause.** The first printed its list directly, and the second returned before its output.

**Fix.** The array is the field `keys`. `migrate` has the field `failed_cell`, and prints its object when the migrator fails.

**Cost.** A script that reads the array must read `.keys`.

**Test.** `operations/json-output-is-not-one-object`.
