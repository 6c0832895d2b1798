package main

import "github.com/spf13/cobra"

func newTenancyCommand() *cobra.Command {
	return newGroupCommand("tenancy", "Define which rows belong to which tenant",
		`  cellshift tenancy infer --dsn "$CELL_1_DSN" --root public.organizations > tenancy.yaml
  cellshift tenancy apply tenancy.yaml`,
	)
}
