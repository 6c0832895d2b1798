# `cellshift migrate` did not fit Alembic and Django

**Found by** the independent check of clients.

**Symptom.** Alembic failed on the percent signs of the added `options`, and asyncpg on the parameter itself. Django, with the router as its host, migrated one cell twice, and the command exited with 0.

**Cause.** The environment assumed libpq's conventions, and the command's exit status was taken as proof that it had reached the cell.

**Fix.** SQLAlchemy's URLs get no `options`, `CELLSHIFT_MIGRATION` has the run's ID, and a router refuses a session with that ID unless it names a cell. Comparing the tools' history tables was considered and rejected: squashed migrations make them differ rightly. A command with a cell's address built in is still not noticed.

**Test.** `test/bugs/migrations/migrate-fails-with-alembic.sh` and `migrate-succeeds-without-reaching-cell.sh`.

**Cost.** A migration that also opens a routed connection with libpq now fails. The first script's asyncpg configuration got the documented line.
