package main

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"strings"

	"github.com/spf13/cobra"

	cellshiftv1 "github.com/cellshift/cellshift/api/cellshift/v1"
	"github.com/cellshift/cellshift/internal/cell/fence"
	"github.com/cellshift/cellshift/internal/cli/moveview"
	"github.com/cellshift/cellshift/internal/domain"
	"github.com/cellshift/cellshift/internal/mover/copyaudit"
	"github.com/cellshift/cellshift/internal/pg"
	"github.com/cellshift/cellshift/internal/util/textformat"
)

// restoreCommand holds the flags of `move restore`.
type restoreCommand struct {
	moveWaiter
	dsn       dsnFlags
	confirmed []string
	isDryRun  bool
}

func newMoveRestoreCommand() *cobra.Command {
	var restore restoreCommand
	cmd := &cobra.Command{
		Use:   "restore TENANT --dsn DSN",
		Short: "Show the rows that a copy audit has preserved, and restore those that the owner lacks or has stale",
		Long: `Write the preserved rows to the owner, audit the old copy again, and show each row.

A row is restored if the log proves that nothing has written or deleted it since the flip. If the log
cannot tell, the row is shown as unconfirmed, and a second run with --confirm restores it.

The controllers carry no rows, so the command reads them from the old copy's cell, with the DSN of
an administrator or of the tables' owner.`,
		Example: `  cellshift move restore 42 --dsn "$CELL_1_DSN"
  cellshift move restore 42 --dsn "$CELL_1_DSN" --confirm 3f9c0a7be1d24c58,public.notes`,
		Args: requireArguments("TENANT"),
		RunE: runWithOperator(func(cmd *cobra.Command, client operatorClient, args []string) error {
			return restore.restoreRows(cmd, client, args[0])
		}),
	}
	restore.dsn.addFlags(cmd, "connection string of the database that holds the old copy")
	restore.addTimeoutFlag(cmd)
	cmd.Flags().StringSliceVar(&restore.confirmed, "confirm", nil, "also restore these unconfirmed rows: IDs, table names, or "+copyaudit.ConfirmAll)
	cmd.Flags().BoolVar(&restore.isDryRun, "dry-run", false, "only show the preserved rows")
	cmd.MarkFlagsMutuallyExclusive("confirm", "dry-run")
	return cmd
}

func (restore *restoreCommand) restoreRows(cmd *cobra.Command, client operatorClient, tenant string) error {
	dsn, err := restore.dsn.readDSN(cmd)
	if err != nil {
		return err
	}
	response, err := client.GetMove(cmd.Context(), &cellshiftv1.MoveRequest{Tenant: tenant})
	if err != nil {
		return err
	}
	move := response.GetMove()
	keys, err := readPreservedKeys(cmd, domain.DSN(dsn), move)
	if err != nil {
		return err
	}
	var auditErr error
	if !restore.isDryRun && len(keys) > 0 {
		if err := copyaudit.CheckConfirmations(keys, restore.confirmed); err != nil {
			return usageError{err}
		}
		response, err := client.RestorePreservedRows(cmd.Context(), &cellshiftv1.RestorePreservedRowsRequest{Tenant: tenant, Confirmed: restore.confirmed})
		if err != nil {
			return err
		}
		display := moveview.NewDisplay(getProgressWriter(cmd))
		move, auditErr = restore.followMove(cmd.Context(), client, response.GetMove(), moveview.CheckAudited, display.Update)
		display.Finish()
		if keys, err = readPreservedKeys(cmd, domain.DSN(dsn), move); err != nil {
			return errors.Join(auditErr, err)
		}
	}
	printErr := printResult(cmd, restoreResult{Keys: keys}, func(out io.Writer) { writePreservedKeys(out, keys) })
	if restore.isDryRun {
		return printErr
	}
	return cmp.Or(printErr, errors.Join(auditErr, describeUnrestoredKeys(keys)))
}

// restoreResult is the JSON output of `move restore`.
type restoreResult struct {
	Keys []copyaudit.PreservedKey `json:"keys"`
}

// readPreservedKeys fails unless dsn names the cell of the latest old copy.
func readPreservedKeys(cmd *cobra.Command, dsn domain.DSN, move *cellshiftv1.Move) ([]copyaudit.PreservedKey, error) {
	audit := moveview.GetLatestAudit(move)
	if audit == nil {
		return nil, fmt.Errorf("no previous owner holds an audited copy of tenant %q", move.GetTenant())
	}
	conn, err := pg.Connect(cmd.Context(), dsn)
	if err != nil {
		return nil, err
	}
	defer pg.Close(conn)
	identity, err := fence.ReadCellIdentity(cmd.Context(), conn)
	if err != nil {
		return nil, err
	}
	if string(identity.Name) != audit.GetCell() {
		return nil, fmt.Errorf("the DSN names cell %q, expected %q, which holds the old copy", identity.Name, audit.GetCell())
	}
	return copyaudit.ListPreservedKeys(cmd.Context(), conn, domain.TenantKey(move.GetTenant()), domain.Epoch(audit.GetEpoch()))
}

func writePreservedKeys(out io.Writer, keys []copyaudit.PreservedKey) {
	writeLine := func(format string, arguments ...any) {
		fmt.Fprintln(out, textformat.EscapeText(fmt.Sprintf(format, arguments...)))
	}
	for _, key := range keys {
		writeLine("%s %s: key (%s) %s: %s", key.ID, key.Table, strings.Join(key.Key, ", "), cmp.Or(string(key.State), "not restored"), cmp.Or(key.Reason, key.Description))
		for _, row := range key.PreservedRows {
			writeLine("  preserved: %s", row)
		}
		for _, row := range key.OwnerRows {
			writeLine("  owner had: %s", row)
		}
	}
	if len(keys) == 0 {
		fmt.Fprintln(out, "The audit has preserved no rows.")
	}
}

// describeUnrestoredKeys returns nil if no key needs a decision of the operator.
func describeUnrestoredKeys(keys []copyaudit.PreservedKey) error {
	counts := map[copyaudit.RestoreState]int{}
	for _, key := range keys {
		counts[key.State]++
	}
	if counts[copyaudit.StateUnconfirmed]+counts[copyaudit.StateRefused] == 0 {
		return nil
	}
	return fmt.Errorf("%d keys are unconfirmed and %d refused: check them, and run the command again with --confirm, or leave them with `cellshift move audit --waive`",
		counts[copyaudit.StateUnconfirmed], counts[copyaudit.StateRefused])
}
