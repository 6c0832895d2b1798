package main

import (
	"context"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"syscall"

	"golang.org/x/sync/errgroup"

	"github.com/cellshift/cellshift/bench/internal/harness"
	"github.com/cellshift/cellshift/internal/local"
	"github.com/cellshift/cellshift/internal/local/postgres"
)

// The difference of two runs with these numbers of transactions excludes the server's start and the planning.
const shortRunLength, longRunLength = 100, 500

var instructionCountPattern = regexp.MustCompile(`Collected : (\d+)`)

// compareInstructionCounts reports the server's instructions per write transaction. They do not depend on the machine's load.
func (b *benchmark) compareInstructionCounts(ctx context.Context) error {
	if err := b.startSubjects(ctx, dataset{applicationFile, formatApplicationSQL}); err != nil {
		return err
	}
	for _, current := range b.states {
		if err := b.enterState(ctx, current); err != nil {
			return err
		}
		counts := make([]float64, len(b.subjects))
		var tasks errgroup.Group
		for index, s := range b.subjects {
			tasks.Go(func() (err error) {
				counts[index], err = b.measureInstructions(ctx, s.getGroup(current).GetPrimary(), current.tenant)
				return err
			})
		}
		if err := tasks.Wait(); err != nil {
			return err
		}
		for index, s := range b.subjects {
			fmt.Printf("%-10s %-22s ratio %.2f  %4.0f thousand instructions\n", current.name, s.name, counts[index]/counts[0], counts[index]/1000)
		}
	}
	return nil
}

// measureInstructions runs the write scripts under callgrind, on a copy of server in single-user mode.
func (b *benchmark) measureInstructions(ctx context.Context, server *postgres.Server, tenant int) (float64, error) {
	directory := filepath.Join(b.directory, fmt.Sprint("copy-", server.Port))
	defer func() { _ = os.RemoveAll(directory) }() // runScenario reports a failure.
	if _, err := harness.RunCommand(ctx, nil, filepath.Join(server.BinDirectory, "pg_basebackup"), "--dbname="+string(server.GetAdminDSN(local.Database)),
		"--pgdata="+directory, "--checkpoint=fast", "--no-sync"); err != nil {
		return 0, err
	}
	info, err := os.Stat(server.GetDataDirectory())
	if err != nil {
		return 0, err
	}
	owner := info.Sys().(*syscall.Stat_t)
	if _, err := harness.RunCommand(ctx, nil, "chown", "-R", fmt.Sprint(owner.Uid), directory); err != nil {
		return 0, err
	}
	runBackend := func(input string, wrapper ...string) (string, error) {
		arguments := slices.Concat(wrapper, []string{filepath.Join(server.BinDirectory, "postgres"), "--single", "-D", directory, "-c", "exit_on_error=on", local.Database})
		command := exec.CommandContext(ctx, arguments[0], arguments[1:]...)
		command.Dir, command.Stdin = directory, strings.NewReader(input)
		if os.Geteuid() == 0 {
			command.SysProcAttr = &syscall.SysProcAttr{Credential: &syscall.Credential{Uid: owner.Uid, Gid: owner.Gid}}
		}
		output, err := command.CombinedOutput()
		if err != nil {
			return "", fmt.Errorf("%s: %w\n%s", arguments[0], err, output[max(0, len(output)-2000):])
		}
		return string(output), nil
	}
	// The fence takes the copy for a restored cell. The writes set the hint bits of the pages that both runs read.
	const confirmationSQL = "DO $$ BEGIN IF to_regclass('cellshift.confirmed_server') IS NOT NULL THEN DELETE FROM cellshift.confirmed_server; END IF; END $$\n"
	var patchSQL string
	if b.patchPath != "" {
		patch, err := os.ReadFile(b.patchPath)
		if err != nil {
			return 0, err
		}
		// The backend reads one statement per line.
		patchSQL = fmt.Sprintf("DO $$ BEGIN EXECUTE convert_from(decode('%x', 'hex'), 'UTF8'); END $$\n", patch)
	}
	if _, err := runBackend(confirmationSQL + patchSQL + formatWrites(tenant, longRunLength)); err != nil {
		return 0, err
	}
	var totals [2]float64
	for index, transactionCount := range []int{shortRunLength, longRunLength} {
		output, err := runBackend(formatWrites(tenant, transactionCount), "valgrind", "--tool=callgrind")
		if err != nil {
			return 0, err
		}
		match := instructionCountPattern.FindStringSubmatch(output)
		if match == nil {
			return 0, fmt.Errorf("the output of callgrind does not match %q", instructionCountPattern)
		}
		if totals[index], err = strconv.ParseFloat(match[1], 64); err != nil {
			return 0, err
		}
	}
	return (totals[1] - totals[0]) / (longRunLength - shortRunLength), nil
}

// formatWrites returns transactionCount transactions of prepared statements, with one statement per line. It names tenant as a router does.
func formatWrites(tenant, transactionCount int) string {
	var input strings.Builder
	fmt.Fprintf(&input, "SET ROLE %s; SET cellshift.tenant = %d; SET cellshift.checked_tenant = %[2]d\n", postgres.AppRole, tenant)
	parameters := strings.NewReplacer(":tenant", "$1", ":user", "$2", ":row", "$3")
	random := rand.New(rand.NewPCG(1, 1))
	for transactionIndex := range transactionCount {
		scriptIndex, firstID := transactionIndex%len(writeScripts), tenant*idsPerTenant
		arguments := fmt.Sprintf("%d, %d, %d", tenant, firstID+random.IntN(2000), firstID+random.IntN(10000))
		for index, statement := range strings.Split(writeScripts[scriptIndex], "\n") {
			if statement == "BEGIN;" || statement == "COMMIT;" {
				fmt.Fprintln(&input, statement)
				continue
			}
			name := fmt.Sprintf("statement_%d_%d", scriptIndex, index)
			if transactionIndex == scriptIndex {
				fmt.Fprintf(&input, "PREPARE %s (bigint, bigint, bigint) AS %s\n", name, parameters.Replace(statement))
			}
			fmt.Fprintf(&input, "EXECUTE %s (%s)\n", name, arguments)
		}
	}
	return input.String()
}
