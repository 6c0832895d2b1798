package fence_test

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/jackc/pgerrcode"
	"github.com/stretchr/testify/require"

	"github.com/cellshift/cellshift/internal/cell/fence"
	"github.com/cellshift/cellshift/internal/domain"
	"github.com/cellshift/cellshift/internal/feature/idrange/idrangetest"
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

func TestClosedCellRefusesChosenKeys(t *testing.T) {
	t.Parallel()
	f := newFixture(t, "CREATE SEQUENCE org_id_seq; ALTER TABLE org ALTER id SET DEFAULT nextval('org_id_seq')", "")
	f.execute(f.app, "INSERT INTO org (id) VALUES (500)")
	require.NoError(t, idRangeFixture{f, &idrangetest.Store{}}.assignIDRanges("cell-1"))
	require.NoError(t, fence.SaveSignUpPolicy(f.ctx, f.admin, fence.SignUpPolicy{}))
	for _, isolation := range []string{"READ COMMITTED", "REPEATABLE READ"} {
		for _, sql := range []string{"INSERT INTO org (id) VALUES (501)", "UPDATE org SET id = 501 WHERE id = 500"} {
			err := f.try(f.app, "BEGIN ISOLATION LEVEL "+isolation+";"+sql+"; COMMIT")
			require.True(t, pg.HasCode(err, pgerrcode.ObjectNotInPrerequisiteState), "%s, %s: %v", isolation, sql, err)
		}
	}
	f.execute(f.app, "INSERT INTO org DEFAULT VALUES")
	require.Equal(t, "true", f.queryText(f.admin, "SELECT cellshift.accepts_new_key(gen_random_uuid()::text)::text"))
	require.NoError(t, fence.Register(f.ctx, f.admin, []fence.Status{{Tenant: "501", State: fence.StateActive, Epoch: 1}}))
	f.execute(f.app, "INSERT INTO org (id) VALUES (501)")
}

func TestClosedCellAcceptsOnlyKeysOfItsShares(t *testing.T) {
	t.Parallel()
	const tables = "CREATE SEQUENCE org_id_seq; ALTER TABLE org ALTER id SET DEFAULT nextval('org_id_seq')"
	store := &idrangetest.Store{}
	f, other := idRangeFixture{newFixture(t, tables, ""), store}, idRangeFixture{newFixture(t, tables, ""), store}
	drawKey := func(cell idRangeFixture) string { return cell.queryText(cell.app, "SELECT nextval('org_id_seq')") }
	replaceIDRange := func(cell idRangeFixture, name domain.CellName) {
		cell.execute(cell.admin, "UPDATE cellshift.sequence_share SET holder = 'former holder'")
		require.NoError(t, cell.assignIDRanges(name))
	}
	require.NoError(t, f.assignIDRanges("cell-1"))
	require.NoError(t, other.assignIDRanges("cell-2"))
	require.NoError(t, fence.SaveSignUpPolicy(f.ctx, f.admin, fence.SignUpPolicy{}))
	var ownKeys, foreignKeys []string
	for range 3 {
		replaceIDRange(other, "cell-2")
		replaceIDRange(f, "cell-1")
		ownKeys, foreignKeys = append(ownKeys, drawKey(f)), append(foreignKeys, drawKey(other))
	}
	for _, key := range append(foreignKeys, ownKeys[0]+" + 1") {
		f.requireErrorCode("INSERT INTO org (id) VALUES ("+key+")", pgerrcode.ObjectNotInPrerequisiteState)
	}

	f.execute(f.app, "BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT FROM org")
	replaceIDRange(other, "cell-2")
	replaceIDRange(f, "cell-1")
	for _, key := range append(ownKeys, "DEFAULT") {
		f.execute(f.app, "INSERT INTO org (id) VALUES ("+key+")")
	}
	f.execute(f.app, "COMMIT")
}

func TestSignUpCellRefusesKeysOfOtherShares(t *testing.T) {
	t.Parallel()
	const tables = "CREATE SEQUENCE org_id_seq; ALTER TABLE org ALTER id SET DEFAULT nextval('org_id_seq')"
	store := &idrangetest.Store{}
	f, other := idRangeFixture{newFixture(t, tables, ""), store}, idRangeFixture{newFixture(t, tables, ""), store}
	require.NoError(t, f.assignIDRanges("cell-1"))
	require.NoError(t, other.assignIDRanges("cell-2"))
	formatInsert := func(key string) string { return "INSERT INTO org (id) VALUES (" + key + ")" }
	foreignKey := other.queryText(other.app, "SELECT nextval('org_id_seq')")
	require.NoError(t, fence.SaveSignUpPolicy(f.ctx, other.admin, fence.SignUpPolicy{}))
	otherKeys, _, err := fence.ReadSequenceKeys(f.ctx, other.admin)
	require.NoError(t, err)
	policy := fence.SignUpPolicy{IsSelected: true, IsOpen: true, IsExclusive: true}
	require.NoError(t, fence.SaveSignUpPolicy(f.ctx, f.admin, policy))
	_, err = fence.ReserveSequenceKeys(f.ctx, f.admin, otherKeys)
	require.NoError(t, err)
	require.NoError(t, fence.OpenSignUps(f.ctx, f.admin, true))

	for _, key := range []string{foreignKey, foreignKey + " + 1", "1::bigint << 60"} {
		f.requireErrorCode(formatInsert(key), pgerrcode.ObjectNotInPrerequisiteState)
	}
	require.NoError(t, fence.Register(f.ctx, f.admin, []fence.Status{{Tenant: domain.TenantKey(foreignKey), State: fence.StateActive, Epoch: 1}}))
	for _, key := range []string{"DEFAULT", "nextval('org_id_seq') + 10", "500", foreignKey} {
		f.execute(f.app, formatInsert(key))
	}

	t.Log("a registered key raises the base of the shares above the other cell's share")
	require.NoError(t, fence.Register(f.ctx, f.admin, []fence.Status{{Tenant: domain.TenantKey(fmt.Sprint(1 << 40)), State: fence.StateActive, Epoch: 1}}))
	f.execute(f.app, formatInsert("1::bigint << 40"))
	require.NoError(t, f.assignIDRanges("cell-1"))
	require.Equal(t, "true", f.queryText(f.admin, "SELECT base_value > "+foreignKey+" FROM cellshift.sequence_share WHERE sequence_name = 'public.org_id_seq'"))
	f.requireErrorCode(formatInsert(foreignKey+" + 1"), pgerrcode.ObjectNotInPrerequisiteState)
	f.execute(f.app, formatInsert("nextval('org_id_seq') + 10"))

	require.NoError(t, fence.SaveSignUpPolicy(f.ctx, f.admin, policy.SelectCell("cell-1", []string{"*"})))
	f.execute(f.app, formatInsert(foreignKey+" + 1"))
}

func TestSelectedCellAcceptsChosenKeysOnlyWhileItIsOpen(t *testing.T) {
	t.Parallel()
	f := idRangeFixture{newFixture(t, "", ""), &idrangetest.Store{}}
	require.NoError(t, f.assignIDRanges("cell-1"))
	selectCell := func(signUpCells ...string) {
		require.NoError(t, fence.SaveSignUpPolicy(f.ctx, f.admin, fence.SignUpPolicy{IsFirstCell: true, IsOpen: true}.SelectCell("cell-1", signUpCells)))
	}
	const insertSQL = "INSERT INTO org (id) VALUES (501)"
	selectCell()
	f.execute(f.app, "INSERT INTO org (id) VALUES (500)")

	f.execute(f.app, "BEGIN ISOLATION LEVEL REPEATABLE READ;"+insertSQL)
	selectCell("cell-2")
	f.requireErrorCode("COMMIT", pgerrcode.SerializationFailure)
	require.NoError(t, fence.OpenSignUps(f.ctx, f.admin, false))
	f.requireErrorCode(insertSQL, pgerrcode.ObjectNotInPrerequisiteState)

	selectCell("*")
	f.requireErrorCode(insertSQL, pgerrcode.ObjectNotInPrerequisiteState)
	require.NoError(t, fence.OpenSignUps(f.ctx, f.admin, false))
	f.execute(f.app, insertSQL)
}
