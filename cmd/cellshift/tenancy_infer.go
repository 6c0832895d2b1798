package main

import (
	"fmt"
	"io"

	"github.com/jackc/pgx/v5"
	"github.com/spf13/cobra"

	"github.com/cellshift/cellshift/internal/domain"
	"github.com/cellshift/cellshift/internal/pg"
	"github.com/cellshift/cellshift/internal/tenancy"
	"github.com/cellshift/cellshift/internal/tenancy/infer"
)

func newTenancyInferCommand() *cobra.Command {
	var dsn, root, key, globalHome, previousPath string
	var sharedTables, columnTexts []string
	command := &cobra.Command{
		Use:   "infer --dsn DSN --root TABLE",
		Short: "Draft a tenancy file from a database's catalog",
		Long: `Draft a tenancy file from a database's foreign keys and column names.

Review the rules and references that are marked GUESSED. The tables and sequences that are
UNCLASSIFIED, and the *_id columns whose table is UNRESOLVED, block every move.
The command changes nothing, and needs no controller.`,
		Example: `  cellshift tenancy infer --dsn "$CELL_1_DSN" --root public.organizations > tenancy.yaml
  cellshift tenancy infer --dsn "$CELL_1_DSN" --root public.organizations --column repo_id=repository --previous tenancy.yaml > next.yaml`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			var names []tenancy.TableName
			for _, text := range append([]string{root}, sharedTables...) {
				name, err := tenancy.ParseTableName(text)
				if err != nil {
					return newUsageError("%w", err)
				}
				names = append(names, name)
			}
			options := infer.Options{Root: names[0], Key: key, Shared: names[1:], GlobalHome: globalHome, Columns: infer.ColumnTargets{}}
			for _, text := range columnTexts {
				if err := options.Columns.Add(text); err != nil {
					return newUsageError("%w", err)
				}
			}
			if err := pg.CheckDSN(domain.DSN(dsn)); err != nil {
				return newUsageError("--dsn: %w", err)
			}
			conn, err := pg.Connect(cmd.Context(), domain.DSN(dsn))
			if err != nil {
				return err
			}
			defer pg.Close(conn)
			draft, err := createDraft(cmd, conn, options, previousPath)
			if err != nil {
				return err
			}
			return printResult(cmd, draft, func(out io.Writer) {
				fmt.Fprint(out, draft.File)
				for _, warning := range draft.Warnings {
					fmt.Fprintf(cmd.ErrOrStderr(), "Warning: %s.\n", warning)
				}
				fmt.Fprintf(cmd.ErrOrStderr(), "Tables: %d declared, %d guessed, %d unclassified. Unresolved columns: %d. Unclassified sequences: %d. Keys that are unique per cell: %d.\nNext: review the comments, then run cellshift tenancy apply FILE\n",
					draft.CountTables(infer.ConfidenceDeclared), draft.CountTables(infer.ConfidenceGuessed), draft.CountTables(infer.ConfidenceUnclassified),
					draft.UnresolvedColumnCount, len(draft.Sequences), len(draft.UniqueKeys))
			})
		},
	}
	flags := command.Flags()
	flags.StringVar(&dsn, "dsn", "", "PostgreSQL URL of a cell; the password may be in PGPASSWORD or ~/.pgpass")
	flags.StringVar(&root, "root", "", "table that has one row for each tenant")
	flags.StringVar(&key, "key", "", "column of the root table that identifies a tenant (default: its primary key)")
	flags.StringArrayVar(&sharedTables, "shared", nil, "table whose rows several tenants use (repeatable)")
	flags.StringVar(&globalHome, "global-home", infer.DefaultGlobalHome, "name of the cell on which the draft's global tables are writable")
	flags.StringArrayVar(&columnTexts, "column", nil, "COLUMN=TABLE or COLUMN=none: what every column of that name without a foreign key references (repeatable)")
	flags.StringVar(&previousPath, "previous", "", "an earlier draft, whose edits and --column answers are kept; write the output to another file")
	requireFlags(command, "dsn", "root")
	return command
}

func createDraft(cmd *cobra.Command, conn *pgx.Conn, options infer.Options, previousPath string) (*infer.Draft, error) {
	if previousPath == "" {
		return infer.CreateDraft(cmd.Context(), conn, options)
	}
	previous, err := readInputFile(cmd, previousPath, tenancy.MaxFileBytes)
	if err != nil {
		return nil, err
	}
	draft, err := infer.UpdateDraft(cmd.Context(), conn, options, previous)
	if err != nil {
		return nil, fmt.Errorf("update %s: %w", previousPath, err)
	}
	return draft, nil
}
