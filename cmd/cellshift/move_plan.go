package main

import (
	"cmp"
	"fmt"
	"io"
	"slices"

	"github.com/spf13/cobra"

	cellshiftv1 "github.com/cellshift/cellshift/api/cellshift/v1"
	"github.com/cellshift/cellshift/internal/cli/apijson"
	"github.com/cellshift/cellshift/internal/cli/moveview"
	"github.com/cellshift/cellshift/internal/textformat"
)

const maxListedPlanTables = 10

func newMovePlanCommand() *cobra.Command {
	request := &cellshiftv1.PlanMoveRequest{}
	cmd := &cobra.Command{
		Use:   "plan TENANT --to CELL",
		Short: "Check a move and estimate it; exit 1 if a problem blocks it",
		Long: `Check a move and estimate it; exit 1 if a problem blocks it.

The checks read the tenant's rows without the throttle, and bring the fence of both cells up to date.
They change none of the application's data.`,
		Example: `  cellshift move plan 42 --to cell-2
  cellshift move plan 42 --to cell-2 --on-collision isolate`,
		Args: requireArguments("TENANT"),
		RunE: runWithOperator(func(cmd *cobra.Command, client operatorClient, args []string) error {
			request.Tenant = args[0]
			response, err := client.PlanMove(cmd.Context(), request)
			if err != nil {
				return err
			}
			blocked := slices.ContainsFunc(response.GetPlan().GetProblems(), (*cellshiftv1.Problem).GetBlocking)
			result := apijson.ConvertMessage(response.GetPlan())
			result["tenant"], result["source"], result["target"] = request.GetTenant(), response.GetSource(), response.GetTarget()
			result["blocked"] = blocked
			if err := printResult(cmd, result, func(out io.Writer) { writePlan(out, request.GetTenant(), response) }); err != nil {
				return err
			}
			if blocked {
				return fmt.Errorf("tenant %q cannot move to %s until the blocking problems are solved", request.GetTenant(), request.GetTarget())
			}
			flags := []string{"--to", request.GetTarget(), "--wait"}
			if policy := request.GetOnCollision(); policy != cellshiftv1.CollisionPolicy_COLLISION_POLICY_REFUSE {
				flags = append(flags, "--on-collision", apijson.FormatEnum(policy))
			}
			fmt.Fprintln(getProgressWriter(cmd), "Next:", moveview.FormatCommand("start", request.GetTenant(), flags...))
			return nil
		}),
	}
	cmd.Flags().StringVar(&request.Target, "to", "", "the target cell")
	requireFlags(cmd, "to")
	addCollisionFlag(cmd, &request.OnCollision)
	return cmd
}

func writePlan(out io.Writer, tenant string, response *cellshiftv1.PlanMoveResponse) {
	plan := response.GetPlan()
	fmt.Fprintf(out, "Tenant %s: %s -> %s\n", textformat.EscapeLine(tenant), response.GetSource(), response.GetTarget())
	if len(plan.GetTables()) > 0 {
		writeEstimates(out, plan, response.GetTarget())
		tables := slices.SortedStableFunc(slices.Values(plan.GetTables()), func(a, b *cellshiftv1.TableSize) int {
			return cmp.Compare(b.GetBytes(), a.GetBytes())
		})
		writeTable(out, tables[:min(len(tables), maxListedPlanTables)], []string{"TABLE", "ROWS", "SIZE"}, func(table *cellshiftv1.TableSize) []string {
			return []string{table.GetTable(), textformat.FormatCount(table.GetRows()), textformat.FormatBytes(table.GetBytes())}
		})
		if len(tables) > maxListedPlanTables {
			fmt.Fprintf(out, "(--json lists the %d smaller tables)\n", len(tables)-maxListedPlanTables)
		}
	}
	fmt.Fprintln(out)
	writeProblems(out, plan.GetProblems())
	if len(plan.GetProblems()) == 0 {
		fmt.Fprintln(out, "All checks passed.")
	}
}

func writeEstimates(out io.Writer, plan *cellshiftv1.Plan, target string) {
	fmt.Fprintf(out, "About %s rows (%s) in %d tables.\n", textformat.FormatCount(plan.GetRows()), textformat.FormatBytes(plan.GetBytes()), len(plan.GetTables()))
	fmt.Fprintf(out, "Estimated duration: from %s on idle cells, to %s with the throttle at its minimum.\n",
		textformat.FormatSeconds(plan.GetEstimatedSeconds()), textformat.FormatSeconds(plan.GetMaxEstimatedSeconds()))
	if seconds := plan.GetPreparation().GetUnpreparedSeconds(); seconds > 0 {
		fmt.Fprintf(out, "At the throttle's steady rate, on cells with clients: %s.\n", textformat.FormatSeconds(seconds))
	}
	fmt.Fprintf(out, "Space on %s: %s with indexes, and %s of WAL, of which %s is on disk at once.\n", target,
		textformat.FormatBytes(plan.GetTargetBytes()), textformat.FormatBytes(plan.GetTargetWalBytes()), textformat.FormatBytes(plan.GetTargetPeakWalBytes()))
	if capacity := plan.GetTargetCapacityBytes(); capacity > 0 {
		fmt.Fprintf(out, "It has %s free of %s.\n\n", textformat.FormatBytes(capacity-plan.GetTargetUsedBytes()), textformat.FormatBytes(capacity))
	} else {
		fmt.Fprint(out, "Its free space is unknown: repeat `cellshift cell add` with --capacity.\n\n")
	}
}
