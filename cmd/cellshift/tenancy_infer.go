package main

import (
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"github.com/cellshift/cellshift/internal/domain"
	"github.com/cellshift/cellshift/internal/pg"
	"github.com/cellshift/cellshift/internal/tenancy"
	"github.com/cellshift/cellshift/internal/tenancy/infer"
)

func newTenancyInferCommand() *cobra.Command {
	var dsn, root, key, globalHome string
	var sharedTables []string
	command := &cobra.Command{
		Use:   "infer --dsn DSN --root TABLE",
		Short: "Draft a tenancy file from a database's catalog",
		Long: `Draft a tenancy file from a database's foreign keys and column names.

Review the rules and references that are marked GUESSED. The tables and sequences that are
UNCLASSIFIED, and the *_id columns whose table is UNRESOLVED, block every move.
The command changes nothing, and needs no controller.`,
		Example: `  cellshift tenancy infer --dsn "$CELL_1_DSN" --root public.organizations > tenancy.yaml`,
		Args:    cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			var names []tenancy.TableName
			for _, text := range append([]string{root}, sharedTables...) {
				name, err := tenancy.ParseTableName(text)
				if err != nil {
					return newUsageError("%w", err)
				}
				names = append(names, name)
			}
			if err := pg.CheckDSN(domain.DSN(dsn)); err != nil {
				return newUsageError("--dsn: %w", err)
			}
			conn, err := pg.Connect(cmd.Context(), domain.DSN(dsn))
			if err != nil {
				return err
			}
			defer pg.Close(conn)
			draft, err := infer.CreateDraft(cmd.Context(), conn, infer.Options{Root: names[0], Key: key, Shared: names[1:], GlobalHome: globalHome})
			if err != nil {
				return err
			}
			return printResult(cmd, draft, func(out io.Writer) {
				fmt.Fprint(out, draft.File)
				for _, warning := range draft.Warnings {
					fmt.Fprintf(cmd.ErrOrStderr(), "Warning: %s.\n", warning)
				}
				fmt.Fprintf(cmd.ErrOrStderr(), "Tables: %d declared, %d guessed, %d unclassified. Unresolved columns: %d. Unclassified sequences: %d.\nNext: review the comments, then run cellshift tenancy apply FILE\n",
					draft.CountTables(infer.ConfidenceDeclared), draft.CountTables(infer.ConfidenceGuessed), draft.CountTables(infer.ConfidenceUnclassified),
					draft.UnresolvedColumnCount, len(draft.Sequences))
			})
		},
	}
	flags := command.Flags()
	flags.StringVar(&dsn, "dsn", "", "PostgreSQL URL of a cell; the password may be in PGPASSWORD or ~/.pgpass")
	flags.StringVar(&root, "root", "", "table that has one row for each tenant")
	flags.StringVar(&key, "key", "", "column of the root table that identifies a tenant (default: its primary key)")
	flags.StringArrayVar(&sharedTables, "shared", nil, "table whose rows several tenants use (repeatable)")
	flags.StringVar(&globalHome, "global-home", infer.DefaultGlobalHome, "name of the cell on which the draft's global tables are writable")
	requireFlags(command, "dsn", "root")
	return command
}
