package main

import (
	"bytes"
	"cmp"
	"fmt"
	"io"
	"strconv"
	"strings"
	"unicode/utf8"

	"github.com/spf13/cobra"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	cellshiftv1 "github.com/cellshift/cellshift/api/cellshift/v1"
	"github.com/cellshift/cellshift/internal/cli/apijson"
	"github.com/cellshift/cellshift/internal/util/textformat"
)

const maxListedTenants = 10

const maxDSNBytes = 64 << 10

func newCellCommand() *cobra.Command {
	return newGroupCommand("cell", "Register, list, drain and remove cells",
		`  cellshift cell add cell-1 --dsn "$CELL_1_DSN"
  cellshift cell list`,
		newCellCheckCommand(), newCellAddCommand(), newCellListCommand(), newCellPrepareCommand(), newCellRemoveCommand(), newCellDrainCommand(), newCellPurgeCommand())
}

func newCellAddCommand() *cobra.Command {
	var dsnSource dsnFlags
	var capacity int64
	var isDryRun bool
	var template string
	request := &cellshiftv1.AddCellRequest{}
	cmd := &cobra.Command{
		Use:   "add NAME --dsn DSN",
		Short: "Check a cell's settings, install the fence and register its tenants",
		Long: `Check a cell's settings, install the fence and register its tenants.

The DSN is the administrator's, and may list the primary and its standbys. Repeat the
command to replace the DSN of a registered cell, for example after a password change.

With --from, the database must be empty. It first gets the roles, schema, extensions,
reference rows and migration history of that cell.`,
		Example: `  cellshift cell add cell-1 --dsn "$CELL_1_DSN"
  cellshift cell add cell-2 --dsn-file /run/secrets/cell-2.dsn --from cell-1`,
		Args: requireArguments("NAME"),
		RunE: runWithOperator(func(cmd *cobra.Command, client operatorClient, args []string) error {
			dsn, err := dsnSource.readDSN(cmd)
			if err != nil {
				return err
			}
			request.Name, request.Dsn, request.CapacityBytes = args[0], dsn, getChangedFlag(cmd, "capacity", &capacity)
			if cmd.Flags().Changed("from") {
				provisioned, err := client.ProvisionCell(cmd.Context(), &cellshiftv1.ProvisionCellRequest{Name: args[0], Dsn: dsn, Template: template})
				if err != nil {
					return err
				}
				writeProblems(cmd.ErrOrStderr(), provisioned.GetProblems())
			}
			change := &cellshiftv1.PlanSequenceJumpsRequest_Cell{Cell: request}
			if err := printSequenceJumps(cmd, client, &cellshiftv1.PlanSequenceJumpsRequest{Change: change}, isDryRun); err != nil || isDryRun {
				return err
			}
			response, err := client.AddCell(cmd.Context(), request)
			if err != nil {
				return err
			}
			return printResponse(cmd, response, func(out io.Writer) { writeAddedCell(out, response) })
		}),
	}
	dsnSource.addFlags(cmd, "administrator connection string of the cell's database")
	cmd.Flags().Var(sizeValue{&capacity}, "capacity", "disk space for the database and its WAL, such as 8TB, that a move into the cell must fit in; 0 removes it")
	cmd.Flags().BoolVar(&request.AllowAllTablesPublication, "allow-all-tables-publication", false,
		"confirm that the consumers of the database's publications FOR ALL TABLES ignore unknown tables")
	cmd.Flags().BoolVar(&request.FinishRecovery, "finish-recovery", false,
		"confirm that this is the last cell to add after a loss of the controllers' data, which routes the tenants of restarted cells")
	cmd.Flags().StringVar(&template, "from", "", "a cell whose roles, schema and rows without a tenant the empty database gets first")
	addJumpsFlag(cmd, &isDryRun)
	cmd.MarkFlagsMutuallyExclusive("from", "dry-run")
	return cmd
}

// readDSNFile accepts UTF-8, and UTF-16 with a byte order mark.
func readDSNFile(cmd *cobra.Command, path string) (string, error) {
	content, err := readInputFile(cmd, path, maxDSNBytes)
	if err != nil {
		return "", err
	}
	content, _, err = transform.Bytes(unicode.BOMOverride(transform.Nop), content)
	if err != nil || !utf8.Valid(content) || bytes.ContainsRune(content, 0) {
		return "", fmt.Errorf("%s has an unknown encoding: save the file as UTF-8 text", path)
	}
	return strings.TrimSpace(string(content)), nil
}

func writeAddedCell(out io.Writer, response *cellshiftv1.AddCellResponse) {
	writeProblems(out, response.GetProblems())
	if duplicates := response.GetDuplicateTenants(); len(duplicates) > 0 {
		fmt.Fprintf(out, "Warning: %d tenant keys have just appeared on another cell and are not routed, including %q.\n",
			len(duplicates), duplicates[:min(len(duplicates), maxListedTenants)])
	}
	fmt.Fprintf(out, "Added cell %s. Tenants: %s.\n", response.GetCell().GetName(), textformat.FormatCount(response.GetCell().GetTenantCount()))
	fmt.Fprintf(out, "Before a large move into it, run `cellshift cell prepare %s --tenant TENANT --dsn DSN`. With default WAL settings, a copy among clients has about 7 MB/s instead of 50.\n",
		textformat.QuoteArgument(response.GetCell().GetName()))
}

func newCellListCommand() *cobra.Command {
	return &cobra.Command{
		Use:     "list",
		Short:   "List the cells with their load",
		Example: "  cellshift cell list",
		Args:    cobra.NoArgs,
		RunE: runWithOperator(func(cmd *cobra.Command, client operatorClient, _ []string) error {
			response, err := client.ListCells(cmd.Context(), &cellshiftv1.ListCellsRequest{})
			if err != nil {
				return err
			}
			header := []string{"NAME", "HOSTS", "DATABASE", "TENANTS", "SIZE", "WRITES/S", "RETAINED WAL", "GLOBAL", "MOVES OUT", "MOVES IN", "OLD COPIES", "CONNECTIONS", "STATE"}
			return printTable(cmd, response, response.GetCells(), header, formatCellRow)
		}),
	}
}

func formatCellRow(cell *cellshiftv1.Cell) []string {
	state := "ok"
	switch {
	case !cell.GetReachable():
		state = "unreachable"
	case cell.GetDraining():
		state = "draining"
	case cell.GetError() != "":
		state = "error"
	}
	if cell.GetError() != "" {
		state += ": " + cell.GetError()
	}
	writeRate, retainedWAL := "unknown", "unknown"
	if cell.GetReachable() {
		writeRate, retainedWAL = textformat.FormatCount(int64(cell.GetWritesPerSecond())), textformat.FormatBytes(cell.GetRetainedWalBytes())
	}
	return []string{
		cell.GetName(), strings.Join(cell.GetAddress().GetHosts(), ","), cell.GetAddress().GetDatabase(),
		textformat.FormatCount(cell.GetTenantCount()), textformat.FormatBytes(cell.GetSizeBytes()),
		writeRate, retainedWAL, formatGlobalTables(cell.GetGlobalTables()),
		strconv.Itoa(int(cell.GetOutgoingMoves())), strconv.Itoa(int(cell.GetIncomingMoves())), formatOldCopies(cell.GetOldCopyTenants()), formatConnections(cell.GetConnections()), state,
	}
}

// formatOldCopies names the first few of tenants. The JSON output has all.
func formatOldCopies(tenants []string) string {
	const maxNamedCount = 3
	if len(tenants) > maxNamedCount {
		return fmt.Sprintf("%s and %d more", strings.Join(tenants[:maxNamedCount], ","), len(tenants)-maxNamedCount)
	}
	return cmp.Or(strings.Join(tenants, ","), "-")
}

func formatGlobalTables(status *cellshiftv1.GlobalTablesStatus) string {
	switch {
	case status == nil:
		return "-"
	case status.GetIsHome():
		return "home, log " + textformat.FormatCount(status.GetLogEntryCount())
	}
	return fmt.Sprintf("lag %.1fs", status.GetLagSeconds())
}

func formatConnections(counts *cellshiftv1.CellConnections) string {
	if counts == nil {
		return "-"
	}
	return fmt.Sprintf("%d/%d (routers %d, cellshift %d, other %d)", counts.GetRouterCount()+counts.GetCellshiftCount()+counts.GetOtherCount(),
		counts.GetLimit(), counts.GetRouterCount(), counts.GetCellshiftCount(), counts.GetOtherCount())
}

func newCellRemoveCommand() *cobra.Command {
	request := &cellshiftv1.RemoveCellRequest{}
	cmd := &cobra.Command{
		Use:   "remove NAME",
		Short: "Uninstall everything that 'cell add' installed",
		Long: `Uninstall everything that 'cell add' installed. The application's rows stay.

The command refuses a cell that owns tenants: run 'cell drain' first, or pass --delete-routes.
It also refuses while a view, policy or other object depends on the schema cellshift.`,
		Example: "  cellshift cell remove cell-1",
		Args:    requireArguments("NAME"),
		RunE: runWithOperator(func(cmd *cobra.Command, client operatorClient, args []string) error {
			request.Name = args[0]
			response, err := client.RemoveCell(cmd.Context(), request)
			if err != nil {
				return err
			}
			return printMessage(cmd, apijson.ConvertMessage(response), "Removed cell %s. Routes deleted: %s.",
				args[0], textformat.FormatCount(response.GetRemovedTenantCount()))
		}),
	}
	cmd.Flags().BoolVar(&request.Force, "force", false, "also remove a cell that is unreachable or holds old copies of tenants; implies --delete-routes")
	cmd.Flags().BoolVar(&request.DeleteRoutes, "delete-routes", false, "also remove a cell that owns tenants, which routers then refuse")
	return cmd
}
