package fieldfailures

import (
	"context"
	"errors"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
)

// A mover loses its lease during a round, and gets the same job back while that round still runs.
func TestNewGenerationStartsAfterTheOldOneHasEnded(t *testing.T) {
	t.Parallel()
	f := newFixture(t, application{})
	f.startReadyMove()
	f.ArmFailpoint(moverName, "round/after-apply", "block")
	f.execThroughRouter(incrementSQL)
	f.WaitForFailpoint("round/after-apply")
	f.Suspend(moverName)
	f.WaitUntil(func(context.Context) error {
		if f.GetMove(f.tenant).GetMover() != "" {
			return errors.New("the lease has not expired")
		}
		return nil
	})
	f.Resume(moverName)
	f.waitForReason("the tenant's previous job on this mover to end")
	f.DisarmFailpoint(moverName, "round/after-apply")

	insertProjects := func(firstID int) {
		for id := firstID; id < firstID+5; id++ {
			f.execThroughRouter(fmt.Sprintf("INSERT INTO projects VALUES (%d, 1, 'acknowledged-%[1]d')", id))
		}
	}
	insertProjects(100)
	f.WaitUntil(func(context.Context) error {
		if count := f.listRows(target, "SELECT count(*) FROM projects WHERE path LIKE 'acknowledged-%'"); count[0] != "(5)" {
			return fmt.Errorf("the target has %s of 5 rows", count[0])
		}
		return nil
	})
	insertProjects(200)
	expected := f.listRows(source, tenantProjects)
	f.finishMove()
	require.Equal(t, expected, f.listRows(target, tenantProjects))
	require.NotContains(t, f.ReadLog(moverName), "verification is void")
}
