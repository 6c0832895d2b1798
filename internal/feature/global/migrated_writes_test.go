package global

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cellshift/cellshift/internal/local/pgtest"
)

func TestReplicaKeepsTheMigratedWritesThatTheHomeLacks(t *testing.T) {
	t.Parallel()
	const loopSQL = "DO $$ DECLARE source members; BEGIN FOR source IN TABLE members LOOP "
	for name, test := range map[string]struct{ migrationSQL, expected string }{
		"derived update": {loopSQL + "UPDATE users SET name = source.org WHERE id = source.user_id; END LOOP; END $$; ALTER TABLE users RENAME name TO title", "(2,,1,)"},
		"derived timestamp": {"ALTER TABLE users ADD seen_at timestamp;" + loopSQL + "UPDATE users SET seen_at = 'infinity' WHERE id = source.user_id; END LOOP; END $$",
			"(2,,bob,,infinity)"},
		"derived insertion":            {loopSQL + "INSERT INTO credentials VALUES (source.user_id, 'key'); END LOOP; END $$", "(2,key,)"},
		"derived count":                {"DO $$ DECLARE total int := (SELECT count(*) FROM members); BEGIN UPDATE users SET name = total WHERE id = 2; END $$", "(2,,1,)"},
		"random text":                  {"UPDATE users SET name = gen_random_uuid(); INSERT INTO credentials VALUES (1, 'key', uuid_send(gen_random_uuid()))", ""},
		"random text after DDL":        {"CREATE INDEX ON members (org); UPDATE members SET org = org; UPDATE users SET name = gen_random_uuid(); INSERT INTO users VALUES (5, gen_random_uuid())", ""},
		"changed type":                 {"SELECT FROM members; ALTER TABLE users ADD status text; UPDATE users SET status = '1'; ALTER TABLE users ALTER status TYPE boolean USING status::boolean", ""},
		"reference to a generated key": {"SELECT FROM members; INSERT INTO users (name) VALUES ('seed'); INSERT INTO credentials SELECT max(id), 'key' FROM users", ""},
		"declared":                     {"SET cellshift.discard_replica_writes = on;" + loopSQL + "UPDATE users SET name = source.org; END LOOP; END $$", ""},
		"equal writes": {`UPDATE users SET name = name || '!'; UPDATE users SET name = upper(name); INSERT INTO credentials VALUES (1, 'a'), (1, 'b');
			DELETE FROM credentials WHERE kind = 'a'; UPDATE credentials SET kind = 'c'`, ""},
		"volatile values": {`ALTER TABLE users ADD token uuid, ADD updated_at timestamptz; UPDATE users SET token = gen_random_uuid(), updated_at = now();
			INSERT INTO users (name) VALUES ('seed')`, ""},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := newMigrationFixture(t)
			f.home.execSQL("ALTER TABLE users ALTER id RESTART 100")
			f.replica.execSQL(migrationSessionSQL + test.migrationSQL)
			f.home.execSQL("UPDATE users SET email = 'new' WHERE id = 2")
			f.waitUntilCurrent()
			f.home.execSQL(migrationSessionSQL + test.migrationSQL)
			f.setMigration("")
			f.requireReplicated()
			admin := pgtest.Connect(t, f.replica.AdminDSN)
			require.Equal(t, test.expected, pgtest.QueryValue[string](t, f.replica.AdminDSN, "SELECT coalesce(string_agg(new_row, ' '), '') FROM cellshift.global_migrated_write"))
			if test.expected != "" {
				require.ErrorIs(t, CheckDiscardedWrites(t.Context(), admin), ErrConflict)
				pgtest.Exec(t, f.replica.AdminDSN, "DELETE FROM cellshift.global_migrated_write")
			}
			require.NoError(t, CheckDiscardedWrites(t.Context(), admin))
		})
	}
}
