package main

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"slices"
	"strconv"

	"github.com/spf13/cobra"

	cellshiftv1 "github.com/cellshift/cellshift/api/cellshift/v1"
	"github.com/cellshift/cellshift/internal/cli/apijson"
	"github.com/cellshift/cellshift/internal/cli/moveview"
	"github.com/cellshift/cellshift/internal/preflight"
	"github.com/cellshift/cellshift/internal/util/textformat"
)

const maxListedPlanTables = 10

func newMovePlanCommand() *cobra.Command {
	request := &cellshiftv1.PlanMoveRequest{}
	var printsOnlyDeclarations bool
	cmd := &cobra.Command{
		Use:   "plan TENANT --to CELL",
		Short: "Check a move and estimate it; exit 1 if a problem blocks it",
		Long: `Check a move and estimate it; exit 1 if a problem blocks it.

The checks read the tenant's rows without the throttle, and bring the fence of both cells up to date.
They change none of the application's data.`,
		Example: `  cellshift move plan 42 --to cell-2
  cellshift move plan 42 --to cell-2 --on-collision isolate
  cellshift move plan 42 --to cell-2 --declarations >> tenancy.yaml`,
		Args: requireArguments("TENANT"),
		RunE: runWithOperator(func(cmd *cobra.Command, client operatorClient, args []string) error {
			request.Tenant = args[0]
			response, err := client.PlanMove(cmd.Context(), request)
			if err != nil {
				return err
			}
			if printsOnlyDeclarations {
				return writeDeclarations(cmd.OutOrStdout(), response.GetPlan().GetProblems())
			}
			blocked := slices.ContainsFunc(response.GetPlan().GetProblems(), (*cellshiftv1.Problem).GetBlocking)
			result := apijson.ConvertMessage(response.GetPlan())
			result["tenant"], result["source"], result["target"] = request.GetTenant(), response.GetSource(), response.GetTarget()
			result["blocked"], result["expected_pause_ms"] = blocked, response.GetExpectedPauseMs()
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
			if rate := request.GetMaxBytesPerSecond(); rate > 0 {
				flags = append(flags, "--max-rate", strconv.FormatInt(rate, 10))
			}
			fmt.Fprintln(getProgressWriter(cmd), "Next:", moveview.FormatCommand("start", request.GetTenant(), flags...))
			return nil
		}),
	}
	cmd.Flags().StringVar(&request.Target, "to", "", "the target cell")
	requireFlags(cmd, "to")
	cmd.Flags().BoolVar(&printsOnlyDeclarations, "declarations", false, "print only the declarations that the tenancy file lacks, as YAML to append to it; exit 1 only for other problems")
	addCollisionFlag(cmd, &request.OnCollision)
	cmd.Flags().Var(sizeValue{&request.MaxBytesPerSecond}, "max-rate", "estimate the move with this limit of bytes per second, such as 50MB")
	return cmd
}

func writeDeclarations(out io.Writer, problems []*cellshiftv1.Problem) error {
	if _, err := io.WriteString(out, preflight.FormatDeclarations(problems)); err != nil {
		return err
	}
	if preflight.NeedsMoreThanDeclarations(problems) {
		return errors.New("a problem that no declaration lifts has ended the checks, so declarations may be missing: repeat the command without --declarations")
	}
	return nil
}

func writePlan(out io.Writer, tenant string, response *cellshiftv1.PlanMoveResponse) {
	plan := response.GetPlan()
	fmt.Fprintf(out, "Tenant %s: %s -> %s\n", textformat.EscapeLine(tenant), response.GetSource(), response.GetTarget())
	if len(plan.GetTables()) > 0 {
		if count := response.GetPauseSampleCount(); count > 0 {
			fmt.Fprintf(out, "Expected write pause: %s, the median of the fleet's last %d cutovers.\n", textformat.FormatMilliseconds(response.GetExpectedPauseMs()), count)
		}
		writeEstimates(out, plan, response.GetTarget())
		tables := slices.SortedStableFunc(slices.Values(plan.GetTables()), func(a, b *cellshiftv1.TableSize) int {
			return cmp.Compare(b.GetBytes(), a.GetBytes())
		})
		writeTable(out, tables[:min(len(tables), maxListedPlanTables)], []string{"TABLE", "ROWS", "SIZE", "METHOD"}, func(table *cellshiftv1.TableSize) []string {
			return []string{table.GetTable(), textformat.FormatCount(table.GetRows()), textformat.FormatBytes(table.GetBytes()), formatLoadMethod(table.GetTiledLoad())}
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

func formatLoadMethod(load *cellshiftv1.TiledLoad) string {
	if load == nil {
		return "direct"
	}
	return fmt.Sprintf("tiles: %d, spill: %s, page reads and writes per row: %.2f instead of %.2f",
		load.GetSegments()*load.GetTilesPerSegment(), textformat.FormatBytes(load.GetSpillBytes()), load.GetPageAccessesPerRow(), load.GetDirectPageAccessesPerRow())
}

func writeEstimates(out io.Writer, plan *cellshiftv1.Plan, target string) {
	fmt.Fprintf(out, "About %s rows (%s) in %d tables.\n", textformat.FormatCount(plan.GetRows()), textformat.FormatBytes(plan.GetBytes()), len(plan.GetTables()))
	fmt.Fprintf(out, "Estimated duration: from %s on idle cells, to %s with the throttle at its minimum.\n",
		textformat.FormatSeconds(plan.GetEstimatedSeconds()), textformat.FormatSeconds(plan.GetMaxEstimatedSeconds()))
	if preparation := plan.GetPreparation(); len(preparation.GetChanges()) > 0 {
		fmt.Fprintf(out, "At the throttle's steady rate, on cells with clients: %s, or %s after `cellshift cell prepare`.\n",
			textformat.FormatSeconds(preparation.GetUnpreparedSeconds()), textformat.FormatSeconds(preparation.GetPreparedSeconds()))
	} else if preparation.GetUnpreparedSeconds() > 0 {
		fmt.Fprintf(out, "At the throttle's steady rate, on cells with clients: %s.\n", textformat.FormatSeconds(preparation.GetUnpreparedSeconds()))
	}
	fmt.Fprintf(out, "Space on %s: %s with indexes, and %s of WAL, of which %s is on disk at once.\n", target,
		textformat.FormatBytes(plan.GetTargetBytes()), textformat.FormatBytes(plan.GetTargetWalBytes()), textformat.FormatBytes(plan.GetTargetPeakWalBytes()))
	if capacity := plan.GetTargetCapacityBytes(); capacity > 0 {
		fmt.Fprintf(out, "It has %s free of %s.\n\n", textformat.FormatBytes(capacity-plan.GetTargetUsedBytes()), textformat.FormatBytes(capacity))
	} else {
		fmt.Fprint(out, "Its free space is unknown: repeat `cellshift cell add` with --capacity.\n\n")
	}
}
