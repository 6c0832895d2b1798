package main

import (
	"errors"
	"runtime"

	"github.com/spf13/cobra"

	"github.com/cellshift/cellshift/internal/local/demo"
)

const (
	minDemoTableCount = 8
	minDemoRowCount   = 1000
	// The default size and rate grow with the core count, up to that of maxDemoCoreCount cores.
	maxDemoCoreCount     = 8
	demoRowsPerCore      = 50_000
	demoWriteRatePerCore = 100
)

func newDemoCommand() *cobra.Command {
	var options demo.Options
	cmd := &cobra.Command{
		Use:   "demo",
		Short: "Move a tenant under load on a temporary cluster, and check the promises",
		Long: `Start a temporary cluster, load a code-hosting schema and run clients through the routers.
Abort one move and complete another, check what the clients saw, and delete the cluster.
PostgreSQL 15 to 18 must be installed. The exit status is 1 if a promise was broken.`,
		Example: `  cellshift demo
  cellshift demo --rows 5000000 --tables 400 --writes 2000`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			if options.TableCount < minDemoTableCount || options.RowCount < minDemoRowCount || options.WritesPerSecond < 1 {
				return newUsageError("expected --tables of at least %d, --rows of at least %d and --writes of at least 1", minDemoTableCount, minDemoRowCount)
			}
			options.Output = cmd.OutOrStdout()
			if isJSONOutput(cmd) {
				options.Output = cmd.ErrOrStderr()
			}
			result, err := demo.Run(cmd.Context(), options)
			if err != nil {
				return err
			}
			if err := printResult(cmd, result, result.WriteText); err != nil || result.Passed {
				return err
			}
			return errors.New("a promise was broken")
		},
	}
	coreCount := min(runtime.GOMAXPROCS(0), maxDemoCoreCount)
	flags := cmd.Flags()
	flags.Int64Var(&options.RowCount, "rows", int64(coreCount*demoRowsPerCore), "number of rows of the tenant that moves")
	flags.IntVar(&options.TableCount, "tables", 40, "number of tables")
	flags.Float64Var(&options.WritesPerSecond, "writes", float64(coreCount*demoWriteRatePerCore), "writes per second of the tenant that moves")
	flags.StringVar(&options.BinDirectory, "pg-bin", "", "directory of the PostgreSQL programs (default: $CELLSHIFT_PG_BIN, or discovered)")
	return cmd
}
