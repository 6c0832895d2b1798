package idrange

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cellshift/cellshift/internal/local/pgtest"
)

func TestCheckOrderFailsUntilCachedValuesAreDiscarded(t *testing.T) {
	t.Parallel()
	for name, reconcileTarget := range map[string]func(*fleet){
		"move":           func(f *fleet) { f.prepareMove("a", "b") },
		"periodic check": func(f *fleet) { f.assignShares("b") },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := newFleet(t, wideDDL+`ALTER SEQUENCE items_id_seq CACHE 100`, "a", "b")
			f.assignShares("b", "a")
			source, target, resident := pgtest.Connect(t, f.cells["a"]), pgtest.Connect(t, f.cells["b"]), pgtest.Connect(t, f.cells["b"])
			_, err := resident.Exec(t.Context(), `BEGIN; INSERT INTO items DEFAULT VALUES`)
			require.NoError(t, err)
			f.prepareMove("a", "b")
			_, err = resident.Exec(t.Context(), `COMMIT`)
			require.NoError(t, err)
			require.ErrorIs(t, CheckOrder(t.Context(), source, target), ErrCachedValues)

			reconcileTarget(f)
			require.NoError(t, CheckOrder(t.Context(), source, target))
			var id int64
			require.NoError(t, resident.QueryRow(t.Context(), `SELECT nextval('items_id_seq')`).Scan(&id))
			require.Greater(t, id, f.insertRow("a", "items"))
		})
	}
}
