-- Has no rows. Its comment has the JSON object of fence.SavePrivilegePolicy, because a superuser's event trigger may read only the system catalogs.
-- A transaction that defines an untrusted function holds a ROW EXCLUSIVE lock on it: see check_statement_text.
CREATE TABLE IF NOT EXISTS cellshift.privilege_policy (singleton boolean PRIMARY KEY) WITH (vacuum_truncate = false);
