package spec

import (
	"fmt"
	"maps"
	"os"
	"os/exec"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// bounds limits one exhaustive search.
type bounds struct{ generations, attempts, failovers, voids, restores int }

func (b bounds) String() string {
	return fmt.Sprintf("generations=%d,attempts=%d,failovers=%d,voids=%d,restores=%d", b.generations, b.attempts, b.failovers, b.voids, b.restores)
}

var (
	verifiedBounds = []bounds{{3, 2, 0, 0, 0}, {2, 2, 1, 0, 0}, {1, 2, 2, 0, 0}, {2, 2, 0, 2, 0}, {2, 1, 1, 1, 0}, {1, 2, 1, 2, 0}, {1, 1, 2, 1, 0}, {1, 2, 0, 2, 1}, {2, 1, 0, 1, 1}}

	// counterexampleBounds has small bounds that need each guard. Each is within one of verifiedBounds.
	counterexampleBounds = map[string]bounds{
		"WAIT_FOR_WRITERS":         {1, 1, 0, 0, 0},
		"FREEZE_WAITS":             {1, 1, 0, 0, 0},
		"WRITERS_WAIT":             {1, 1, 0, 0, 0},
		"SEAL_IN_FREEZE":           {1, 1, 0, 0, 0},
		"COMMIT_AFTER_SEAL":        {1, 1, 0, 0, 0},
		"FIRST_DECISION":           {1, 1, 0, 0, 0},
		"ABORTED_ATTEMPT":          {1, 1, 0, 0, 0},
		"UNSEAL_ATTEMPT":           {1, 2, 0, 0, 0},
		"ACTIVATE_ATTEMPT":         {3, 2, 0, 0, 0},
		"GENERATION_ORDER":         {3, 1, 0, 0, 0},
		"LEASE_CHECK":              {2, 1, 0, 0, 0},
		"LEASE_AFTER_COMPLETION":   {2, 2, 0, 0, 0},
		"TIMELINE_CHECK":           {1, 1, 1, 0, 0},
		"CONFIRM_ONLY_FROM_ACTIVE": {1, 1, 1, 0, 0},
		"ABORT_BEFORE_CONFIRM":     {1, 1, 1, 0, 0},
		"CORRECTION_SESSION":       {1, 1, 2, 0, 0},
		"FORCE_SEAL_EPOCH":         {2, 2, 1, 0, 0},
		"DRAIN_SESSION":            {1, 1, 1, 0, 0},
		"TARGET_STANDBY":           {1, 1, 1, 0, 0},
		"SOURCE_STANDBY":           {1, 1, 1, 0, 0},
		"VOID_BEFORE_UNSEAL":       {1, 1, 0, 0, 0},
		"ACTIVATE_VOIDED":          {1, 1, 0, 1, 0},
		"ACTIVATE_INCARNATION":     {1, 1, 1, 1, 0},
		"VOID_INCARNATION":         {1, 1, 1, 1, 0},
		"SINGLE_EXECUTION":         {1, 1, 0, 1, 1},
		"START_TIME_CHECK":         {1, 1, 0, 1, 1},
		"SNAPSHOT_AFTER_FREEZE":    {1, 1, 0, 0, 0},
		"BEGIN_BEFORE_SEAL":        {1, 1, 0, 0, 0},
		"DRAIN_AFTER_TRANSFERS":    {1, 1, 1, 0, 0},
		"COMMIT_AFTER_DRAIN":       {1, 1, 0, 0, 0},
		"SEAL_AFTER_COMPLETION":    {1, 1, 1, 1, 0},
		"ROLL_BACK_OPEN_ATTEMPT":   {1, 1, 1, 0, 0},
		"REPEAT_LOST_VOID":         {1, 1, 0, 1, 1},
	}

	guardPattern      = regexp.MustCompile(`(?m)^#define ([A-Z_]+) [1-9]\d* `)
	stateCountPattern = regexp.MustCompile(`\d+ states, stored`)
)

// searchModel searches cutover.pml within limits.
func searchModel(t *testing.T, limits bounds, defines ...string) string {
	t.Helper()
	// Optimizing takes longer than a small search.
	optimization := "-O0"
	if limits.generations+limits.attempts+limits.failovers+limits.voids+limits.restores >= 5 {
		optimization = "-O2"
	}
	return runVerifier(t, "cutover.pml", []string{optimization}, append(defines, fmt.Sprint("-DMAX_GENERATIONS=", limits.generations),
		fmt.Sprint("-DMAX_ATTEMPTS=", limits.attempts), fmt.Sprint("-DMAX_FAILOVERS=", limits.failovers),
		fmt.Sprint("-DMAX_VOIDED_ATTEMPT=", limits.voids), fmt.Sprint("-DMAX_RESTORES=", limits.restores))...)
}

// runVerifier generates, compiles and runs Spin's verifier, and returns its report.
func runVerifier(t *testing.T, model string, compilerFlags []string, defines ...string) string {
	t.Helper()
	for _, program := range []string{"spin", "gcc"} {
		if _, err := exec.LookPath(program); err != nil {
			t.Skipf("%s is not installed", program)
		}
	}
	directory := t.TempDir()
	require.NoError(t, os.CopyFS(directory, os.DirFS(".")))
	runProgram := func(name string, arguments ...string) string {
		cmd := exec.CommandContext(t.Context(), name, arguments...)
		cmd.Dir = directory
		output, err := cmd.CombinedOutput()
		require.NoError(t, err, "%s: %s", name, output)
		return string(output)
	}
	runProgram("spin", append(defines, "-a", model)...)
	runProgram("gcc", append(compilerFlags, "-w", "-DSAFETY", "-DNOREDUCE", "-DCOLLAPSE", "-o", "pan", "pan.c")...)
	// -E: a process may stop anywhere. -b: exceeding the depth limit is an error. -n: no coverage listing.
	return runProgram("./pan", "-E", "-b", "-m1000000", "-n")
}

func TestProtocolKeepsItsInvariants(t *testing.T) {
	t.Parallel()
	for _, limits := range verifiedBounds {
		t.Run(limits.String(), func(t *testing.T) {
			t.Parallel()
			report := searchModel(t, limits)
			require.Contains(t, report, "errors: 0\n")
			require.NotContains(t, report, "Search not completed")
			t.Log(stateCountPattern.FindString(report))
		})
	}
}

func listGuards(t *testing.T, model string) (guards []string) {
	content, err := os.ReadFile(model)
	require.NoError(t, err)
	for _, match := range guardPattern.FindAllSubmatch(content, -1) {
		if name := string(match[1]); !strings.HasPrefix(name, "MAX_") {
			guards = append(guards, name)
		}
	}
	require.NotEmpty(t, guards)
	return guards
}

func TestRemovingAnyGuardGivesCounterexample(t *testing.T) {
	t.Parallel()
	guards := listGuards(t, "cutover.pml")
	require.ElementsMatch(t, guards, slices.Collect(maps.Keys(counterexampleBounds)))
	for _, guard := range guards {
		t.Run(guard, func(t *testing.T) {
			t.Parallel()
			defines := []string{"-DREMOVED=" + guard}
			if guard == "REPEAT_LOST_VOID" {
				defines = append(defines, memoryRestoreDefine)
			}
			require.Contains(t, searchModel(t, counterexampleBounds[guard], defines...), "pan:1: assertion violated")
		})
	}
}

const memoryRestoreDefine = "-DRESTORES_MEMORY=1"

func TestRestoreWithMemoryKeepsTheInvariantsIfTheSourceAnswers(t *testing.T) {
	t.Parallel()
	report := searchModel(t, bounds{1, 2, 0, 2, 1}, memoryRestoreDefine)
	require.Contains(t, report, "errors: 0\n")
	require.NotContains(t, report, "Search not completed")
	t.Log(stateCountPattern.FindString(report))
}

// A model in which no cutover can commit would keep the invariants too.
func TestModelReachesMoveBack(t *testing.T) {
	t.Parallel()
	require.Contains(t, searchModel(t, bounds{2, 2, 0, 0, 0}, "-DFINAL_EPOCH=3"), "assertion violated ((epoch<3)")
}

func TestModelReachesCutoverAfterRollback(t *testing.T) {
	t.Parallel()
	require.Contains(t, searchModel(t, bounds{2, 2, 0, 1, 0}, "-DFINAL_EPOCH=4"), "assertion violated ((epoch<4)")
}

func TestLedgerSealsOnlyEqualCopies(t *testing.T) {
	t.Parallel()
	report := runVerifier(t, "ledger.pml", []string{"-O2"})
	require.Contains(t, report, "errors: 0\n")
	require.NotContains(t, report, "Search not completed")
	t.Log(stateCountPattern.FindString(report))
	require.Contains(t, runVerifier(t, "ledger.pml", nil, "-DSEAL_AFTER_FAULTS"), "assertion violated ((fault_count<")
}

func TestRemovingAnyLedgerGuardGivesCounterexample(t *testing.T) {
	t.Parallel()
	for _, guard := range listGuards(t, "ledger.pml") {
		t.Run(guard, func(t *testing.T) {
			t.Parallel()
			// The counterexamples are short, so a breadth-first search finds them sooner.
			require.Contains(t, runVerifier(t, "ledger.pml", []string{"-DBFS"}, "-DREMOVED="+guard), "pan:1: assertion violated")
		})
	}
}
