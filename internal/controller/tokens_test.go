package controller

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cellshift/cellshift/api/cellshift/v1/cellshiftv1connect"
)

func TestOnlyTheRoutersTokenSendsLoginReports(t *testing.T) {
	t.Parallel()
	listPermitted := func(tokens Tokens, procedure string) (permitted []string) {
		for _, token := range []string{"operator", "read", "mover", "router"} {
			if tokenRole := tokens.getRole("Bearer " + token); tokenRole != "" && tokens.isPermitted(tokenRole, procedure) {
				permitted = append(permitted, token)
			}
		}
		return permitted
	}
	tokens := Tokens{Operator: "operator", ReadOnly: "read", Mover: "mover"}
	require.Equal(t, []string{"operator", "read"}, listPermitted(tokens, cellshiftv1connect.RouteServiceReportLoginsProcedure))
	tokens.Router = "router"
	for procedure, expected := range map[string][]string{
		cellshiftv1connect.RouteServiceReportLatencyProcedure:     {"operator", "router"},
		cellshiftv1connect.RouteServiceReportLoginsProcedure:      {"operator", "router"},
		cellshiftv1connect.RouteServiceWatchRoutesProcedure:       {"operator", "read", "mover", "router"},
		cellshiftv1connect.OperatorServiceUpdateSettingsProcedure: {"operator"},
		cellshiftv1connect.WorkServiceWatchJobsProcedure:          {"mover"},
	} {
		require.Equal(t, expected, listPermitted(tokens, procedure), procedure)
	}
}
