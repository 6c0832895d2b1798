package fence_test

import (
	"testing"

	"github.com/jackc/pgerrcode"
	"github.com/stretchr/testify/require"

	"github.com/cellshift/cellshift/internal/cell/fence"
	"github.com/cellshift/cellshift/internal/pg"
)

func TestExceptionHandlerCannotHideRefusal(t *testing.T) {
	t.Parallel()
	f := newFixture(t, "", "")
	f.moveAway()
	for condition, expectedCode := range map[string]string{
		"data_exception":           pgerrcode.SerializationFailure,
		"OTHERS":                   pgerrcode.AssertFailure,
		"serialization_failure":    pgerrcode.AssertFailure,
		"SQLSTATE '40000'":         pgerrcode.AssertFailure,
		"OTHERS OR assert_failure": pgerrcode.AdminShutdown,
	} {
		handler := "; EXCEPTION WHEN " + condition + " THEN NULL; END $$"
		f.execute(f.app, `CREATE OR REPLACE FUNCTION write_row() RETURNS void LANGUAGE sql AS '`+tenantWrite+`';
			CREATE OR REPLACE FUNCTION "Try ""write"""() RETURNS void LANGUAGE plpgsql AS $$ BEGIN PERFORM write_row()`+handler)
		for _, sql := range []string{`SELECT "Try ""write"""()`, "DO $$ BEGIN " + tenantWrite + handler, "DO $$ BEGIN PERFORM cellshift.check_owner('1')" + handler} {
			err := f.try(f.connectApp(""), sql)
			require.True(t, pg.HasCode(err, expectedCode), "%s with a handler for %s: expected %s, got %v", sql, condition, expectedCode, err)
			if expectedCode != pgerrcode.AdminShutdown {
				f.requireRefusal(err, fence.StateSealed)
			}
		}
	}
}
