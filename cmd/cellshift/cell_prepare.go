package main

import (
	"errors"
	"fmt"
	"io"

	"github.com/jackc/pgx/v5"
	"github.com/spf13/cobra"

	cellshiftv1 "github.com/cellshift/cellshift/api/cellshift/v1"
	"github.com/cellshift/cellshift/internal/cell/fence"
	"github.com/cellshift/cellshift/internal/cell/preparation"
	"github.com/cellshift/cellshift/internal/cell/throttle"
	"github.com/cellshift/cellshift/internal/domain"
	"github.com/cellshift/cellshift/internal/pg"
	"github.com/cellshift/cellshift/internal/preflight"
	"github.com/cellshift/cellshift/internal/util/textformat"
)

// prepareCommand holds the flags of `cell prepare`.
type prepareCommand struct {
	request            *cellshiftv1.PlanMoveRequest
	dsn                dsnFlags
	restores, isDryRun bool
}

// prepareResult is the output of `cell prepare`.
type prepareResult struct {
	Statements []string `json:"statements"`
	IsApplied  bool     `json:"applied"`
}

func newCellPrepareCommand() *cobra.Command {
	prepare := prepareCommand{request: &cellshiftv1.PlanMoveRequest{}}
	cmd := &cobra.Command{
		Use:   "prepare NAME --dsn DSN",
		Short: "Prepare a cell's server for a fast copy, or restore it",
		Long: `Prepare a cell's server so that a copy at the throttle's full rate does not stall its clients.

The command creates a function by which a mover runs "sync -f" on the server's data directory, which needs a superuser.
With --tenant it also sets the WAL and the checkpoints of a target, from the tenant's indexes and the cell's --capacity.
The settings need no restart. They allow more WAL on disk, and lengthen a recovery from a crash, so restore them after the last move.
If the role may not run ALTER SYSTEM, the command prints the statements and exits with 1.`,
		Example: `  cellshift cell prepare cell-2 --tenant 42 --dsn "$CELL_2_DSN"
  cellshift cell prepare cell-1 --dsn "$CELL_1_DSN"
  cellshift cell prepare cell-2 --restore --dsn "$CELL_2_DSN"`,
		Args: requireArguments("NAME"),
		RunE: runWithOperator(func(cmd *cobra.Command, client operatorClient, args []string) error {
			prepare.request.Target = args[0]
			return prepare.changeSettings(cmd, client)
		}),
	}
	prepare.dsn.addFlags(cmd, "administrator connection string of the cell's database")
	cmd.Flags().StringVar(&prepare.request.Tenant, "tenant", "", "the largest tenant that will move to the cell; omit it for a source")
	cmd.Flags().BoolVar(&prepare.restores, "restore", false, "restore the settings from before the first preparation")
	cmd.Flags().BoolVar(&prepare.isDryRun, "dry-run", false, "only print the statements")
	addCollisionFlag(cmd, &prepare.request.OnCollision)
	cmd.MarkFlagsMutuallyExclusive("tenant", "restore")
	return cmd
}

func (prepare *prepareCommand) changeSettings(cmd *cobra.Command, client operatorClient) error {
	dsn, err := prepare.dsn.readDSN(cmd)
	if err != nil {
		return err
	}
	conn, err := pg.Connect(cmd.Context(), domain.DSN(dsn))
	if err != nil {
		return err
	}
	defer pg.Close(conn)
	identity, err := fence.ReadCellIdentity(cmd.Context(), conn)
	if err != nil {
		return err
	}
	if string(identity.Name) != prepare.request.GetTarget() {
		return fmt.Errorf("the DSN names cell %q, expected %q", identity.Name, prepare.request.GetTarget())
	}
	changes, err := prepare.listChanges(cmd, client, conn)
	if err != nil {
		return err
	}
	switch {
	case prepare.isDryRun:
	case prepare.restores:
		err = preparation.RestoreOriginals(cmd.Context(), conn, changes)
	default:
		err = preparation.ApplyChanges(cmd.Context(), conn, changes)
	}
	if errors.Is(err, preparation.ErrNotAllowed) {
		err = fmt.Errorf("%w; run the printed statements as a superuser, or set the values in the service's console", err)
	} else if err != nil {
		return err
	}
	flushStatements, flushError := prepare.changeFlushFunction(cmd, conn)
	result := prepareResult{Statements: append(append([]string{}, preparation.FormatStatements(changes)...), flushStatements...), IsApplied: err == nil && flushError == nil && !prepare.isDryRun}
	return errors.Join(err, flushError, printResult(cmd, result, result.writeText))
}

// changeFlushFunction returns the statements that create or drop the function. If it cannot be created, the settings still help, so that is a warning.
func (prepare *prepareCommand) changeFlushFunction(cmd *cobra.Command, conn *pgx.Conn) ([]string, error) {
	statements, err := preparation.ListFlushStatements(cmd.Context(), conn, prepare.restores)
	if err == nil && !prepare.isDryRun {
		err = preparation.ExecuteFlushStatements(cmd.Context(), conn, statements)
	}
	switch {
	case err == nil:
		return statements, nil
	case prepare.restores || !errors.Is(err, preparation.ErrNoFlush):
		return nil, err
	}
	fmt.Fprintf(cmd.ErrOrStderr(), "Warning: %s. Run `sysctl vm.dirty_background_bytes=4194304` on its machine instead. "+
		"Otherwise the kernel's writeback can stall the cell's clients, and the throttle then slows down.\n", err)
	return nil, nil
}

func (prepare *prepareCommand) listChanges(cmd *cobra.Command, client operatorClient, conn *pgx.Conn) ([]*cellshiftv1.SettingChange, error) {
	if prepare.restores {
		return preparation.ListOriginals(cmd.Context(), conn)
	}
	if prepare.request.GetTenant() == "" {
		current, err := throttle.ReadWALSettings(cmd.Context(), conn)
		if err != nil {
			return nil, err
		}
		return preflight.ListWritebackChanges(current), nil
	}
	response, err := client.PlanMove(cmd.Context(), prepare.request)
	if err != nil {
		return nil, err
	}
	if err := preflight.GetBlockingError(response.GetPlan()); err != nil {
		return nil, err
	}
	planned := response.GetPlan().GetPreparation()
	if len(planned.GetChanges()) > 0 {
		fmt.Fprintf(getProgressWriter(cmd), "With these settings the move takes about %s instead of %s.\n",
			textformat.FormatSeconds(planned.GetPreparedSeconds()), textformat.FormatSeconds(planned.GetUnpreparedSeconds()))
	}
	return planned.GetChanges(), nil
}

func (result prepareResult) writeText(out io.Writer) {
	for _, statement := range result.Statements {
		fmt.Fprintln(out, statement+";")
	}
	switch {
	case len(result.Statements) == 0:
		fmt.Fprintln(out, "-- No setting needs a change.")
	case result.IsApplied:
		fmt.Fprintln(out, "-- Applied.")
	}
}
