package catalog_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cellshift/cellshift/internal/schema/catalog"
)

func TestRevertedRenameChangesFingerprints(t *testing.T) {
	t.Parallel()
	earlier, later := readCatalogsAround(t, "ALTER TABLE project RENAME shade TO other", "ALTER TABLE project RENAME other TO shade")
	require.Equal(t, []string{"project"}, listDifferentTables(earlier, earlier.Fingerprints, later.Fingerprints))
	require.Empty(t, listDifferentTables(earlier, earlier.KeyFingerprints, later.KeyFingerprints))
	changes, err := earlier.ListChanges(later)
	require.NoError(t, err)
	require.Len(t, changes.RewrittenOIDs, 1)
}

func TestRevertedAttachmentChangesDigest(t *testing.T) {
	t.Parallel()
	earlier, conn := readCatalogBefore(t, createPartitionSQL, detachPartitionSQL+"; DROP TABLE event_1")
	_, err := earlier.CheckUnchangedExceptPartitions(t.Context(), conn)
	require.ErrorIs(t, err, catalog.ErrChanged)
}

func TestRevertedTableRenameChangesFingerprints(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct{ changeSQL, revertSQL, changedTable string }{
		"table":     {"ALTER TABLE note RENAME TO other", "ALTER TABLE other RENAME TO note", "note"},
		"partition": {"ALTER TABLE event_0 RENAME TO other", "ALTER TABLE other RENAME TO event_0", "event"},
		"schema":    {"CREATE SCHEMA other; ALTER TABLE event_0 SET SCHEMA other", "ALTER TABLE other.event_0 SET SCHEMA public", "event"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			earlier, conn := readCatalogBefore(t, test.changeSQL, test.revertSQL)
			require.ErrorIs(t, earlier.CheckUnchanged(t.Context(), conn), catalog.ErrChanged)
			earlier, later := readCatalogsAround(t, test.changeSQL, test.revertSQL)
			require.Equal(t, []string{test.changedTable}, listDifferentTables(earlier, earlier.Fingerprints, later.Fingerprints))
		})
	}
}
