package main

import (
	"bytes"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cellshift/cellshift/bench/internal/measure"
	"github.com/cellshift/cellshift/internal/pg/pginstall"
	"github.com/cellshift/cellshift/test/testcluster"
)

func TestMain(m *testing.M) { testcluster.Main(m) }

func TestScenariosRunAtSmallSize(t *testing.T) {
	t.Parallel()
	const smallSize = `-tables 8 -size 2MB -writes 100 -reads 100 -source-tenants 10 -source-size 1MB -source-writes 50
		-target-tenants 5 -target-size 1MB -target-writes 50 -routers 2 -warm-up 0s -window 300ms -interval 300ms -timeout 3m
		-setting shared_buffers=32MB -setting wal_buffers=4MB -setting fsync=off`
	for command, expectedFigure := range map[string]string{
		"cutovers -cutovers 2":                  "cutover_write_stall_max_ms",
		"small":                                 "target_control_write_stall_max_ms",
		"recovery -setting max_connections=200": "cell_restart_login_max_ms",
		"empty -size 4MB -target-tenants 0 -target-writes 0 -long-writers 0": "move_seconds",
		"small -prepare -purge": "audit_and_purge_seconds",
		"catchup -wide-rows -size 20MB -source-size 10MB -target-size 10MB -hot-table -row-delay 1ms": "catchup_writes_per_second",
		"uncached -target-setting debug_io_direct= -target-setting shared_buffers=32MB":               "target_wal_bytes_per_row",
		"catchup":                                "catchup_writes_per_second",
		"peak -methods native-2":                 "ready_seconds",
		"throughput -tenants 2 -methods copy-2":  "tenants_per_hour",
		"cutovers -cutovers 2 -methods hybrid-2": "cutover_read_stall_max_ms",
	} {
		t.Run(command, func(t *testing.T) {
			t.Parallel()
			arguments := strings.Fields(command)
			config, err := parseConfig(arguments[0], append(strings.Fields(smallSize), arguments[1:]...))
			require.NoError(t, err)
			if strings.Contains(command, "native") || strings.Contains(command, "hybrid") || arguments[0] == "uncached" { // PostgreSQL 15 lacks pg_stat_io.
				skipWithoutPeer(t)
			}
			config.Binary = testcluster.GetBinary(t)
			testcluster.AcquireClusterSlot(t)
			figures, err := runOnce(t.Context(), config, config.Methods[0], filepath.Join(t.TempDir(), "run"))
			require.NoError(t, err)
			require.Positive(t, figures[expectedFigure])
			require.Greater(t, figures["checked_rows"], 8000.0)
			require.Contains(t, figures, "overloaded")
		})
	}
}

func skipWithoutPeer(t *testing.T) {
	t.Helper()
	installation, err := pginstall.FindInstallation("")
	require.NoError(t, err)
	if _, err := exec.LookPath("pgbouncer"); err != nil || installation.MajorVersion < 16 {
		t.Skip("the peer needs pgbouncer and PostgreSQL 16 or later")
	}
}

func TestParseConfigRejectsInvalidFlags(t *testing.T) {
	t.Parallel()
	for arguments, expected := range map[string]string{
		"-methods native":                "unknown method",
		"-methods native-4 -tenants 2":   "only with -writes 0",
		"-standbys 1 -target-dir /other": "excludes -standbys",
		"-source-tenants 0":              "at least 1",
	} {
		_, err := parseConfig("basic", strings.Fields(arguments))
		require.ErrorContains(t, err, expected)
	}
}

func TestSummaryHasMedianAndEveryRun(t *testing.T) {
	t.Parallel()
	results := newResults(config{Methods: []string{"cellshift", "copy-8"}, OutputDirectory: t.TempDir()})
	for _, seconds := range []float64{3, 1.234, 2} {
		require.NoError(t, results.addRun("cellshift", measure.Figures{"move_seconds": seconds}))
	}
	require.NoError(t, results.addRun("copy-8", measure.Figures{"move_seconds": 1}))
	var output bytes.Buffer
	results.printSummary(&output)
	require.Contains(t, output.String(), "\ncopy-8.move_seconds=1\nmove_seconds=2 (3 1.23 2)\n")
}
