package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"

	"github.com/google/renameio/v2"
	"github.com/spf13/cobra"

	cellshiftv1 "github.com/cellshift/cellshift/api/cellshift/v1"
	"github.com/cellshift/cellshift/internal/cli/apijson"
	"github.com/cellshift/cellshift/internal/controller"
	"github.com/cellshift/cellshift/internal/util/textformat"
)

func newBackupCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "backup FILE",
		Short: "Save the authority's routes, cells, moves and settings",
		Long: `Save the authority's routes, cells, moves and settings.

FILE holds the cells' passwords, and is encrypted with the controllers' CELLSHIFT_BACKUP_KEY, or
without one with their CELLSHIFT_TOKEN. An existing FILE is replaced only by a complete backup.`,
		Example: "  cellshift backup authority.backup",
		Args:    requireArguments("FILE"),
		RunE: runWithOperator(func(cmd *cobra.Command, client operatorClient, args []string) error {
			byteCount, err := saveBackup(cmd.Context(), client, args[0])
			if err != nil {
				return fmt.Errorf("back up to %s: %w", args[0], err)
			}
			return printMessage(cmd, apijson.Object{"file": args[0], "bytes": byteCount},
				"Saved %s (%s). A restore needs the controllers' current backup key.", args[0], textformat.FormatBytes(byteCount))
		}),
	}
}

func saveBackup(ctx context.Context, client operatorClient, path string) (byteCount int64, err error) {
	// A rename would replace a device or a symbolic link, such as /dev/stdout, with the backup.
	if info, err := os.Lstat(path); err == nil && !info.Mode().IsRegular() {
		return 0, errors.New("it exists and is not a regular file")
	}
	file, err := renameio.NewPendingFile(path, renameio.WithStaticPermissions(0o600), renameio.WithTempDir(filepath.Dir(path)))
	if err != nil {
		return 0, err
	}
	defer func() { _ = file.Cleanup() }()
	stream, err := client.Backup(ctx, &cellshiftv1.BackupRequest{})
	if err != nil {
		return 0, err
	}
	defer func() { _ = stream.Close() }()
	for stream.Receive() {
		written, err := file.Write(stream.Msg().GetChunk())
		if err != nil {
			return 0, err
		}
		byteCount += int64(written)
	}
	if err := stream.Err(); err != nil {
		return 0, err
	}
	return byteCount, file.CloseAtomicallyReplace()
}

func newRestoreCommand() *cobra.Command {
	var omittedCells []string
	var trustsRestartedCells bool
	command := &cobra.Command{
		Use:   "restore FILE",
		Short: "Load a backup into an empty authority and reconcile it with the cells",
		Long: `Load a backup into an empty authority and reconcile it with the cells.

A tenant that moved after the backup gets the route that the cells record, never the older one.`,
		Example: "  cellshift restore authority.backup",
		Args:    requireArguments("FILE"),
		RunE: runWithOperator(func(cmd *cobra.Command, client operatorClient, args []string) error {
			backup, err := readInputFile(cmd, args[0], controller.MaxRequestBytes)
			if err != nil {
				return err
			}
			response, err := client.Restore(cmd.Context(), &cellshiftv1.RestoreRequest{Backup: backup, OmittedCells: omittedCells, TrustRestartedCells: trustsRestartedCells})
			if err != nil {
				return fmt.Errorf("restore %s: %w", args[0], err)
			}
			return printResponse(cmd, response, func(out io.Writer) {
				fmt.Fprintf(out, "Restored %s. Cells: %d. Tenants: %s.\n", args[0], response.GetCellCount(), textformat.FormatCount(response.GetTenantCount()))
				for _, warning := range response.GetWarnings() {
					fmt.Fprintln(out, "Warning:", textformat.EscapeText(warning))
				}
				for _, route := range response.GetAdvancedRoutes() {
					fmt.Fprintf(out, "Tenant %s moved after the backup and is on %s (epoch %d).\n",
						textformat.EscapeLine(route.GetTenant()), route.GetCell(), route.GetEpoch())
				}
			})
		}),
	}
	command.Flags().StringSliceVar(&omittedCells, "without-cell", nil, "omit the cell with this `name`, which is gone or has another DSN than in the backup")
	command.Flags().BoolVar(&trustsRestartedCells, "trust-restarted-cells", false, "confirm that no cell was restored to an earlier time, or that the backup has every cell")
	return command
}
