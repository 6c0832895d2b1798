package fieldfailures

import (
	"testing"

	"github.com/stretchr/testify/require"

	cellshiftv1 "github.com/cellshift/cellshift/api/cellshift/v1"
)

func TestStatusAndLogNameTheGateThatHasNotPassed(t *testing.T) {
	t.Parallel()
	f := newFixture(t, application{})
	f.startReadyMove()
	const function = "CREATE FUNCTION get_answer() RETURNS int LANGUAGE sql RETURN 42"
	f.execSQL(source, function)
	f.requestCutover()
	f.waitForReason("the cells' schemas to become equal")
	f.waitForMove(func(move *cellshiftv1.Move) bool { return move.GetProgress().GetGate() == "definitions" })
	require.Regexp(t, `evaluated the cutover's gates.* gate\.definitions=\S+\n`, f.ReadLog(moverName))
	f.execSQL(target, function)
	require.Empty(t, f.waitForCutover().GetProgress().GetGate())
}
