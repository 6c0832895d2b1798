package main

import (
	"context"
	"fmt"
	"io"
	"strconv"
	"time"

	"github.com/spf13/cobra"

	"github.com/cellshift/cellshift/internal/domain"
	"github.com/cellshift/cellshift/internal/local"
	"github.com/cellshift/cellshift/internal/util/textformat"
)

const defaultLocalTimeout = 5 * time.Minute

type localStatusResult struct {
	Processes       []local.ProcessStatus `json:"processes"`
	EnvironmentFile string                `json:"environment_file"`
}

func newLocalCommand() *cobra.Command {
	return newGroupCommand("local", "Run a whole cluster on this machine, on loopback",
		`  cellshift local up --dir /tmp/cluster && . /tmp/cluster/env
  cellshift local down --dir /tmp/cluster`,
		newLocalUpCommand(), newLocalStatusCommand(), newLocalStartCommand(), newLocalPromoteCommand(), newLocalDownCommand())
}

// withLocalCluster adds --dir and --timeout to cmd, and makes it call run with the stored cluster.
func withLocalCluster(cmd *cobra.Command, run func(ctx context.Context, cluster *local.Cluster, args []string) error) *cobra.Command {
	directory := cmd.Flags().String("dir", "", "directory of the cluster")
	timeout := cmd.Flags().Duration("timeout", defaultLocalTimeout, "fail after this long")
	requireFlags(cmd, "dir")
	if cmd.Args == nil {
		cmd.Args = cobra.NoArgs
	}
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		cluster, err := local.Load(*directory)
		if err != nil {
			return err
		}
		ctx, cancel := context.WithTimeout(cmd.Context(), *timeout)
		defer cancel()
		return run(ctx, cluster, args)
	}
	return cmd
}

func newLocalStatusCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "status",
		Short:   "List the processes of a local cluster",
		Example: "  cellshift local status --dir /tmp/cluster --json",
	}
	return withLocalCluster(cmd, func(_ context.Context, cluster *local.Cluster, _ []string) error {
		return printLocalStatus(cmd, cluster, "")
	})
}

func newLocalStartCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "start",
		Short:   "Start every process of a local cluster that is not running",
		Long:    "Start every process of a local cluster that is not running, and wait until all are ready.\nA deposed primary returns as a standby.",
		Example: "  cellshift local start --dir /tmp/cluster",
	}
	return withLocalCluster(cmd, func(ctx context.Context, cluster *local.Cluster, _ []string) error {
		if err := cluster.Start(ctx); err != nil {
			return err
		}
		return printLocalStatus(cmd, cluster, "")
	})
}

func newLocalPromoteCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "promote CELL",
		Short: "Fail a local cell over to a standby",
		Long: `Crash the primary of a cell and promote the running standby that has the most WAL.
The other servers then become standbys of the new primary.`,
		Example: "  cellshift local promote cell-1 --dir /tmp/cluster",
		Args:    cobra.ExactArgs(1),
	}
	return withLocalCluster(cmd, func(ctx context.Context, cluster *local.Cluster, args []string) error {
		group, err := cluster.FindCell(domain.CellName(args[0]))
		if err != nil {
			return err
		}
		primary, err := group.Promote(ctx)
		if err != nil {
			return err
		}
		if err := group.Reattach(ctx); err != nil {
			return err
		}
		return printLocalStatus(cmd, cluster, fmt.Sprintf("\nThe primary of %s is now %s.\n", args[0], primary.Name))
	})
}

func newLocalDownCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "down",
		Short:   "Stop every process of a local cluster",
		Example: "  cellshift local down --dir /tmp/cluster --delete",
	}
	deletesData := cmd.Flags().Bool("delete", false, "also delete the cluster's data and logs")
	return withLocalCluster(cmd, func(ctx context.Context, cluster *local.Cluster, _ []string) error {
		stop, message := cluster.Stop, "Stopped the cluster in %s. `cellshift local start` resumes it."
		if *deletesData {
			stop, message = cluster.Delete, "Deleted the cluster in %s."
		}
		if err := stop(ctx); err != nil {
			return err
		}
		return printMessage(cmd, getLocalStatus(cluster), message, cluster.Directory)
	})
}

func getLocalStatus(cluster *local.Cluster) localStatusResult {
	return localStatusResult{Processes: cluster.ListProcesses(), EnvironmentFile: cluster.GetEnvironmentFile()}
}

// printLocalStatus prints the processes. The text form ends with footer.
func printLocalStatus(cmd *cobra.Command, cluster *local.Cluster, footer string) error {
	result := getLocalStatus(cluster)
	return printResult(cmd, result, func(out io.Writer) {
		var rows [][]string
		for _, status := range result.Processes {
			role, pid := string(status.Role), "stopped"
			if status.Standby {
				role += " (standby)"
			}
			if status.Running {
				pid = strconv.Itoa(*status.PID)
			}
			rows = append(rows, []string{status.Name, role, pid, status.Address})
		}
		textformat.WriteTable(out, []string{"NAME", "ROLE", "PID", "ADDRESS"}, rows)
		fmt.Fprint(out, footer)
	})
}
