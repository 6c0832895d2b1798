package copyaudit

import (
	"context"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	cellshiftv1 "github.com/cellshift/cellshift/api/cellshift/v1"
	"github.com/cellshift/cellshift/internal/cell/throttle"
	"github.com/cellshift/cellshift/internal/data/movertest"
	"github.com/cellshift/cellshift/internal/data/transfer"
	"github.com/cellshift/cellshift/internal/data/verify"
	"github.com/cellshift/cellshift/internal/local/pgtest"
	"github.com/cellshift/cellshift/internal/util/sliceutil"
)

func TestMain(m *testing.M) { pgtest.Main(m) }

func TestDeletionAuditPreservesWhatTheOwnerLacks(t *testing.T) {
	t.Parallel()
	const commonSQL = "INSERT INTO org VALUES (1), (2); CREATE TABLE item (id bigint PRIMARY KEY, org_id bigint, title text);"
	owner := movertest.NewSource(t, commonSQL+`ALTER TABLE item ADD added text DEFAULT 'not compared';
		INSERT INTO item VALUES (1, 1, 'equal'), (2, 1, 'newer'), (4, 1, 'only on the owner')`)
	oldCopy := movertest.NewTarget(t, commonSQL+`INSERT INTO item VALUES (1, 1, 'equal'), (2, 1, 'older'), (3, 1, 'lost'), (5, 2, 'of a neighbour');
		CREATE TABLE dropped (id bigint PRIMARY KEY, org_id bigint); INSERT INTO dropped VALUES (7, 1)`)
	audit := DeletionAudit{
		Applier:     &transfer.Applier{Lease: movertest.Lease, Target: oldCopy.Pool},
		Pair:        verify.Pair{Source: verify.View{Pool: owner.Pool}, Target: verify.View{Pool: oldCopy.Pool}},
		OwnerSchema: owner.Schema, CopySchema: oldCopy.Schema, Throttle: throttle.New(&cellshiftv1.Limits{MaxStreams: 1}),
		ListSelections: func(_ context.Context, side transfer.Side) ([]string, error) {
			return []string{"FROM " + side.GetRelation() + " t WHERE " + side.GetOwnedPredicate("t", side.Tenant)}, nil
		},
	}
	// A purge that resumes repeats the audit.
	for range 2 {
		require.NoError(t, audit.PreserveRows(t.Context()))
		keys, err := ListPreservedKeys(t.Context(), oldCopy.Conn, movertest.Lease.Tenant, movertest.Lease.Epoch)
		require.NoError(t, err)
		require.Equal(t, []string{
			"public.dropped [7] is missing on the owner: [(7,1)]",
			"public.item [2] has other values on the owner: [(2,1,older)]",
			"public.item [3] is missing on the owner: [(3,1,lost)]",
		}, sliceutil.Map(keys, func(key PreservedKey) string {
			return fmt.Sprintf("%s %v %s: %v", key.Table, key.Key, key.Description, key.PreservedRows)
		}))
		keyCount, err := CountUnauditedKeys(t.Context(), oldCopy.Conn, movertest.Lease)
		require.NoError(t, err)
		require.EqualValues(t, 3, keyCount)
	}
}
