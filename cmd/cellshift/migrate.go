package main

import (
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"

	"github.com/spf13/cobra"

	cellshiftv1 "github.com/cellshift/cellshift/api/cellshift/v1"
	"github.com/cellshift/cellshift/internal/cell/fence"
	"github.com/cellshift/cellshift/internal/cli/apijson"
	"github.com/cellshift/cellshift/internal/cli/migrator"
	"github.com/cellshift/cellshift/internal/domain"
	"github.com/cellshift/cellshift/internal/tenancy"
	"github.com/cellshift/cellshift/internal/util/textformat"
)

const pausedMovesRemedy = "Only some cells may be migrated, so moves stay paused until a run succeeds. Run the migration again, or resume them with `cellshift migrate --end`."

const unstartedRunRemedy = "This run has migrated no cell. If moves are still paused, run the migration again, or resume them with `cellshift migrate --end`."

func newMigrateCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "migrate -- COMMAND [ARGUMENT...]",
		Short: "Run the application's migrator on every cell, old copies included",
		Long: `Pause every move, run COMMAND once for each cell, and report where the schemas then differ.

COMMAND logs in with its own credentials. It gets the cell in CELLSHIFT_CELL, PGHOST, PGPORT and
PGDATABASE, and in DATABASE_URL if that is set. PGOPTIONS lets it write the fenced copies of
tenants, which are then verified again, and lets a guarded role work without a tenant.
Every run gets the same standard input.`,
		Example: `  cellshift migrate -- bin/rails db:migrate
  PGUSER=app cellshift migrate -- psql -1 -v ON_ERROR_STOP=1 -f 0042_add_plan.sql`,
	}
	ends := cmd.Flags().Bool("end", false, "run nothing, and resume the moves that a failed migration has left paused")
	cmd.Flags().SetInterspersed(false)
	cmd.Args = func(_ *cobra.Command, args []string) error {
		if *ends == (len(args) > 0) {
			return newUsageError("give either COMMAND or --end")
		}
		return nil
	}
	cmd.RunE = runWithOperator(func(cmd *cobra.Command, client operatorClient, args []string) error {
		if *ends {
			return endMigration(cmd, client, "")
		}
		environment, err := migrator.ParseEnvironment(os.Environ())
		if err != nil {
			return err
		}
		if _, err := exec.LookPath(args[0]); err != nil {
			return err
		}
		guardedRoles, err := readGuardedRoles(cmd, client)
		if err != nil {
			return err
		}
		environment.ExemptGuardedRoles(guardedRoles)
		input, err := migrator.NewInput(os.Stdin)
		if err != nil {
			return err
		}
		migration, err := client.BeginMigration(cmd.Context(), &cellshiftv1.BeginMigrationRequest{})
		if err != nil {
			return fmt.Errorf("%w\n%s", err, unstartedRunRemedy)
		}
		for index, cell := range migration.GetCells() {
			fmt.Fprintf(cmd.ErrOrStderr(), "Migrating cell %s (%d of %d)\n", cell.GetName(), index+1, len(migration.GetCells()))
			command := exec.Command(args[0], args[1:]...) //nolint:gosec,noctx // The user names it, and the terminal sends it an interrupt too.
			command.Env = environment.ListVariables(cell, fence.MigrationID(migration.GetId()).BindToCell(domain.CellName(cell.GetName())))
			command.Stdout, command.Stderr = cmd.OutOrStdout(), cmd.ErrOrStderr()
			if isJSONOutput(cmd) {
				command.Stdout = command.Stderr
			}
			if err := errors.Join(input.RunCommand(command), cmd.Context().Err()); err != nil {
				err = fmt.Errorf("%s failed on cell %s: %w\n%s%s", args[0], cell.GetName(), err, pausedMovesRemedy, describeTenantSequenceRule(cmd.Context(), client))
				return errors.Join(err, printMigration(cmd, &cellshiftv1.EndMigrationResponse{}, domain.CellName(cell.GetName())))
			}
		}
		return endMigration(cmd, client, migration.GetId())
	})
	return cmd
}

func readGuardedRoles(cmd *cobra.Command, client operatorClient) ([]domain.RoleName, error) {
	stored, err := client.GetTenancy(cmd.Context(), &cellshiftv1.GetTenancyRequest{})
	if err != nil {
		return nil, err
	}
	config, err := tenancy.Parse(stored.GetFile())
	if err != nil {
		return nil, fmt.Errorf("parse the applied tenancy file: %w", err)
	}
	return config.GetRoles().Guarded, nil
}

// printMigration prints the result of a run. failedCell is empty unless the migrator has failed.
func printMigration(cmd *cobra.Command, response *cellshiftv1.EndMigrationResponse, failedCell domain.CellName) error {
	result := apijson.ConvertMessage(response)
	result["failed_cell"] = failedCell
	return printResult(cmd, result, func(out io.Writer) {
		for _, line := range append(response.GetDifferences(), response.GetWarnings()...) {
			fmt.Fprintln(out, textformat.EscapeText(line))
		}
	})
}

func endMigration(cmd *cobra.Command, client operatorClient, id string) error {
	response, err := client.EndMigration(cmd.Context(), &cellshiftv1.EndMigrationRequest{Id: id})
	if err != nil {
		return fmt.Errorf("%w\n%s", err, pausedMovesRemedy)
	}
	err = printMigration(cmd, response, "")
	switch {
	case err != nil:
		return err
	case len(response.GetDifferences()) > 0:
		return errors.New("the cells' schemas differ, and a move between two that differ waits until they are equal")
	case len(response.GetWarnings()) > 0:
		return errors.New("the moves have resumed, but some cells could not be compared, or their global tables have a conflict")
	}
	fmt.Fprintln(cmd.ErrOrStderr(), "All cells have the same schema.")
	return nil
}
