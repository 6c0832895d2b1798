package fieldfailures

import (
	"testing"

	"github.com/cellshift/cellshift/internal/local/pgtest"
)

var linkedApplication = application{
	schema: `CREATE TABLE folders (id int PRIMARY KEY, organization_id bigint NOT NULL);
		CREATE TABLE files (id int PRIMARY KEY, folder_id int NOT NULL REFERENCES folders) PARTITION BY RANGE (id);
		CREATE TABLE first_files PARTITION OF files DEFAULT; CREATE INDEX ON files (folder_id)`,
	rules:      "  files: {parent: {column: folder_id, table: folders}}\n",
	sourceRows: "INSERT INTO folders VALUES (1, 1); INSERT INTO files VALUES (1, 1)",
}

// loadOrphan bypasses the foreign key and the fence, as a loader of fixtures does.
func (f *fixture) loadOrphan(cellNumber int) {
	f.t.Helper()
	pgtest.Exec(f.t, f.GetAdminDSN(cellNumber), "ALTER TABLE first_files DISABLE TRIGGER ALL; INSERT INTO files VALUES (50, 50); ALTER TABLE first_files ENABLE TRIGGER ALL")
}

func TestOrphanThatFollowsACheckOfItsTableTravels(t *testing.T) {
	t.Parallel()
	app := linkedApplication
	app.rules += "references: [{from: files, column: folder_id, to: folders, dangling: true}]\n"
	f := newFixture(t, app)
	f.startReadyMove()
	f.runMoveCommand("abort")
	f.requireRows(source, "SELECT count(*), cellshift.has_replica_writes() FROM cellshift.checked_foreign_key WHERE relation = 'first_files'::regclass", "(1,f)")
	f.loadOrphan(source)
	f.startReadyMove()
	f.execThroughRouter("INSERT INTO folders VALUES (50, 1)")
	f.finishMove()
	f.requireRows(target, "SELECT id FROM files", "(1)", "(50)")
}

func TestNewParentDoesNotAdoptAResidentsOrphan(t *testing.T) {
	t.Parallel()
	f := newFixture(t, linkedApplication)
	f.loadOrphan(target)
	f.startReadyMove()
	f.execThroughRouter("INSERT INTO folders VALUES (50, 1)")
	f.waitForFailure("dangling reference")
	f.requireRows(target, "SELECT id FROM files WHERE id = 50", "(50)")
}
