package fence_test

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cellshift/cellshift/internal/domain"
	"github.com/cellshift/cellshift/internal/fence"
	"github.com/cellshift/cellshift/internal/pg"
)

func TestSignUpIsRefusedOrFoundAfterAnotherCellsClaim(t *testing.T) {
	t.Parallel()
	f := newFixture(t, "", "")
	lastKey := 500
	beginSignUp := func(isolation, format string) domain.TenantKey {
		lastKey++
		f.execute(f.app, "BEGIN ISOLATION LEVEL "+isolation+";"+fmt.Sprintf(format, lastKey))
		return domain.TenantKey(fmt.Sprint(lastKey))
	}
	register := func(key domain.TenantKey, state fence.State) {
		require.NoError(t, fence.Register(f.ctx, f.admin, []fence.Status{{Tenant: key, State: state, Epoch: 1}}))
	}
	const insertSQL = "INSERT INTO org (id) VALUES (%d)"
	for _, isolation := range []string{"READ COMMITTED", "REPEATABLE READ", "SERIALIZABLE"} {
		for _, format := range []string{insertSQL, "INSERT INTO org (id) VALUES (499); UPDATE org SET id = %d WHERE id = 499"} {
			register(beginSignUp(isolation, format), fence.StateForeign)
			require.NoError(t, fence.WaitForSignUps(f.ctx, f.admin))
			err := f.try(f.app, "COMMIT")
			require.True(t, pg.HasCode(err, "40001"), "%s, %s: %v", isolation, format, err)
		}
		register(beginSignUp(isolation, insertSQL), fence.StateActive)
		f.execute(f.app, "COMMIT")
	}

	register(beginSignUp("READ COMMITTED", insertSQL+"; SET CONSTRAINTS ALL IMMEDIATE"), fence.StateForeign)
	ctx, cancel := context.WithTimeout(f.ctx, 100*time.Millisecond)
	defer cancel()
	require.Error(t, fence.WaitForSignUps(ctx, f.connectMover()))
	f.execute(f.app, "COMMIT")
	require.NoError(t, fence.WaitForSignUps(f.ctx, f.admin))
}
