package fieldfailures

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	cellshiftv1 "github.com/cellshift/cellshift/api/cellshift/v1"
	"github.com/cellshift/cellshift/internal/domain"
	"github.com/cellshift/cellshift/internal/pg"
)

func TestTenantKeysOfOtherTypes(t *testing.T) {
	t.Parallel()
	// The first key of each type stays on the source.
	for keyType, keys := range map[string][]domain.TenantKey{
		"uuid": {"00000000-0000-0000-0000-000000000000", "a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11"},
		"text": {"7", "007", "7 ", `O'Brien "&" \ Sons`, "NULL", "-a/b@c,{d}%s$$;--", "Ünï 😀\n\tx"},
	} {
		t.Run(keyType, func(t *testing.T) {
			t.Parallel()
			f := startCluster(t)
			f.ExecOnCells(fmt.Sprintf(`CREATE TABLE organizations (id %s PRIMARY KEY);
				CREATE TABLE projects (id int PRIMARY KEY, organization_id %[1]s NOT NULL REFERENCES organizations);
				CREATE TABLE notes (id int PRIMARY KEY, project_id int NOT NULL REFERENCES projects)`, keyType))
			for index, key := range keys {
				f.execSQL(source, fmt.Sprintf("INSERT INTO organizations VALUES (%s); INSERT INTO projects VALUES (%d, %[1]s)", pg.QuoteLiteral(key), index))
			}
			f.RegisterCells(baseTenancyFile)
			var tenants []*fixture
			for _, key := range keys[1:] {
				tenants = append(tenants, &fixture{Cluster: f.Cluster, t: t, tenant: key})
				tenants[len(tenants)-1].startMove()
			}
			for index, tenant := range tenants {
				projectID := index + 1
				tenant.waitForPhase(cellshiftv1.Phase_PHASE_READY)
				tenant.execThroughRouter(fmt.Sprintf("INSERT INTO notes VALUES (%d, %[1]d)", projectID))
				tenant.finishMove()
				tenant.execThroughRouter(fmt.Sprintf("INSERT INTO notes VALUES (-%d, %[1]d)", projectID))
				f.requireRefusedSQL(source, fmt.Sprintf("INSERT INTO notes VALUES (100, %d)", projectID))
				f.requireRows(target, fmt.Sprintf("SELECT abs(id) FROM notes WHERE project_id = %d", projectID), fmt.Sprintf("(%d)", projectID), fmt.Sprintf("(%d)", projectID))
				tenant.runMoveCommand("purge")
			}
			f.execSQL(source, "INSERT INTO notes VALUES (100, 0)")
			require.Equal(t, []string{string(keys[0])}, f.queryStrings(source, "SELECT id::text FROM organizations"))
			require.Len(t, f.listRows(target, "TABLE organizations"), len(tenants))
		})
	}
}
