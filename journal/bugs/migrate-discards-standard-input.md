# `cellshift migrate` discarded standard input

**Found by** an independent test.

**Symptom.** `cellshift migrate -- psql -f - <file` applied nothing, and exited with 0.

**Cause.** The runs had no standard input.

**Fix.** A file is rewound for each run, and a terminal is passed on. A pipe is recorded while a run reads it, and replayed. Reading it to its end first would hang under a caller that never closes it.

**Test.** `test/bugs/migrations/migrate-discards-standard-input.sh`, and the tests of `internal/cli/migrator/input.go`.

**Cost.** A pipe's content stays in memory. Like `ssh`, the command consumes a pipe even if the migrator does not read it.
