package main

import (
	_ "embed"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
)

const (
	tenantsPerCell = 2000
	// idsPerTenant separates the seeded rows of two tenants.
	idsPerTenant    = 1_000_000
	residentTenant  = 1
	movingTenant    = 2
	applicationFile = `root: {table: public.orgs, key: id}
default_columns: [org_id]
tables:
  public.issues: {parent: {column: parent_id, table: public.projects}}
  public.comments: {parent: {column: parent_id, table: public.issues}}
  public.attachments: {parent: {column: parent_id, table: public.comments}}
  public.versions: {parent: {column: parent_id, table: public.attachments}}
`

	// variablesScript draws Zipf-distributed keys of the tenant.
	variablesScript = `\set n permute(random_zipfian(1, 10000, 1.1) - 1, 10000, 1)
\set row :tenant * 1000000 + :n
\set project :tenant * 1000000 + :n / 5
\set user :tenant * 1000000 + permute(random_zipfian(1, 2000, 1.1) - 1, 2000, 2)
`
	// consistencySQL is true if every comment that the workload has added is counted by its issue.
	consistencySQL = `SELECT coalesce(sum(comment_count), 0) = (SELECT count(*) FROM comments WHERE id >= 1::bigint << 40 AND parent_id / 1000000 = $1)
		FROM issues WHERE id / 1000000 = $1`
)

//go:embed sql/application.sql
var applicationSQL string

// writeScripts change two or three rows each. Of the ten rows, four have a tenant column, and 2, 2, 1 and 1
// are one, two, three and four parents away from one.
var writeScripts = []string{`BEGIN;
SELECT email FROM users WHERE id = :user;
SELECT body, revision FROM issues WHERE id = :row;
UPDATE issues SET revision = revision + 1 WHERE id = :row;
INSERT INTO audit_events (org_id, user_id, action) VALUES (:tenant, :user, 'edit issue');
COMMIT;`, `BEGIN;
SELECT body FROM issues WHERE id = :row;
INSERT INTO comments (parent_id, body) VALUES (:row, repeat('comment ', 16));
UPDATE issues SET comment_count = comment_count + 1 WHERE id = :row;
UPDATE users SET seen_at = now() WHERE id = :user;
COMMIT;`, `BEGIN;
SELECT body FROM comments WHERE id = :row;
UPDATE attachments SET revision = revision + 1 WHERE id = :row;
INSERT INTO versions (parent_id, body) VALUES (:row, 'a new version');
INSERT INTO audit_events (org_id, user_id, action) VALUES (:tenant, :user, 'upload');
COMMIT;`, `BEGIN;
SELECT email FROM users WHERE id = :user;
SELECT body, revision FROM comments WHERE id = :row;
UPDATE comments SET revision = revision + 1 WHERE id = :row;
UPDATE users SET seen_at = now() WHERE id = :user;
COMMIT;`}

// readScripts are a transaction and a series of autocommit statements.
var readScripts = []string{`BEGIN;
SELECT email FROM users WHERE id = :user;
SELECT name FROM projects WHERE id = :project;
SELECT id, body FROM issues WHERE parent_id = :project ORDER BY id LIMIT 5;
SELECT action FROM audit_events WHERE org_id = :tenant ORDER BY id DESC LIMIT 5;
COMMIT;`, `SELECT email FROM users WHERE id = :user;
SELECT body, comment_count FROM issues WHERE id = :row;
SELECT id, body FROM comments WHERE parent_id = :row ORDER BY id DESC LIMIT 5;
SELECT id, body FROM attachments WHERE parent_id = :row;`}

// workload has pgbench's weight of each write script and each read script.
type workload struct {
	name                    string
	writeWeight, readWeight int
}

var workloads = []workload{{"mixed", 1, 10 * len(writeScripts) / len(readScripts)}, {"writes", 1, 0}}

func (w workload) getName() string { return w.name }

// drawIsWrite returns true with the probability with which pgbench selects a write script.
func (w workload) drawIsWrite(random *rand.Rand) bool {
	writeWeight := w.writeWeight * len(writeScripts)
	return random.IntN(writeWeight+w.readWeight*len(readScripts)) < writeWeight
}

// saveScripts writes the scripts to directory, and returns pgbench's arguments for them.
func (w workload) saveScripts(directory string) ([]string, error) {
	var arguments []string
	for index, script := range append(writeScripts, readScripts...) {
		path, weight := filepath.Join(directory, fmt.Sprintf("script-%d.sql", index)), w.writeWeight
		if index >= len(writeScripts) {
			weight = w.readWeight
		}
		if err := os.WriteFile(path, []byte(variablesScript+script+"\n"), 0o600); err != nil {
			return nil, err
		}
		arguments = append(arguments, fmt.Sprintf("--file=%s@%d", path, weight))
	}
	return arguments, nil
}
