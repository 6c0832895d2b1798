package preflight

import (
	"regexp"
	"testing"

	"github.com/stretchr/testify/require"

	cellshiftv1 "github.com/cellshift/cellshift/api/cellshift/v1"
	"github.com/cellshift/cellshift/internal/local/pgtest"
)

func TestRemedyRestoresRevokedCatalogPrivileges(t *testing.T) {
	t.Parallel()
	database := pgtest.NewDatabase(t)
	pgtest.Exec(t, database.AdminDSN, "REVOKE SELECT ON pg_stat_activity, pg_timezone_names FROM PUBLIC; REVOKE EXECUTE ON FUNCTION pg_terminate_backend FROM PUBLIC")
	findRemedy := func() []string {
		problems, err := CheckCell(t.Context(), pgtest.Connect(t, database.AppDSN))
		require.NoError(t, err)
		return regexp.MustCompile("run as a superuser: `(.*)`").FindStringSubmatch(GetBlockingError(&cellshiftv1.Plan{Problems: problems}).Error())
	}
	remedy := findRemedy()[1]
	require.Equal(t, "GRANT EXECUTE ON FUNCTION pg_terminate_backend(integer,bigint) TO app; GRANT SELECT ON pg_catalog.pg_stat_activity TO app", remedy)
	pgtest.Exec(t, database.AdminDSN, remedy)
	require.Nil(t, findRemedy())
}
