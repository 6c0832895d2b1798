# `cell add` failed on a restricted default tablespace

- **Found by** the independent check of adoption.
- **Cause:** Cellshift's sessions inherited `default_tablespace`, in which its role could not create tables.
- **Fix:** they pin it to the database's own tablespace. Rebuilt indexes already name theirs.
- **Test:** test/bugs/replication/database-default-tablespace.sh.
