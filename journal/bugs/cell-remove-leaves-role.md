# `cell remove` left the role of a cell beside an isolated database

- Found by: reading, and then reproduced.
- Symptom: the role stayed, without its login, although the documents say that the removal drops it.
- Cause: an isolated database is a copy of the cell's schema with its grants to that role, and `DROP OWNED` reaches only one database.
- Fix: the removal also runs it in each database in which the role has grants and owns nothing. A restored dump, whose fence the role owns, still keeps it, as does a database that refuses the connection.
- Rejected: `DROP OWNED` at the end of the isolation, which would also revoke the working role's privileges on databases and parameters.
- Test: `isolation/cell-remove-leaves-role-of-isolated-database`.
