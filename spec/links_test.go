package spec

import (
	"maps"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// linkVariant has the options of links.pml for one search.
type linkVariant string

const (
	plainLinks        linkVariant = "MAX_WRITES=3"
	longerHistories   linkVariant = "MAX_WRITES=4"
	plainFallbacks    linkVariant = "READY FALLBACK_KEYS=6 MAX_WRITES=2"
	ancestorFallbacks linkVariant = "READY FALLBACK_KEYS=2 MAX_WRITES=2"
	enforcedFallbacks linkVariant = "READY FOREIGN_KEYS=3 FALLBACK_KEYS=6 MAX_WRITES=2"
	chunks            linkVariant = "CHUNKS FOREIGN_KEYS=3 MAX_WRITES=3"
	evictions         linkVariant = "READY CHAIN FOREIGN_KEYS=3 EVICTIONS MAX_WRITES=4"
	partialRounds     linkVariant = "READY CHAIN FOREIGN_KEYS=3 PARTIAL_ROUNDS MAX_WRITES=4"
)

// linkGuards has the guards that each variant needs.
var linkGuards = map[linkVariant][]string{
	plainLinks: {
		"LOG_FOR_ANY_WRITER", "LOG_DELETIONS", "LOG_NEW_KEYS", "WAIT_FOR_WRITERS", "KEEP_NEIGHBOUR_KEYS", "LIST_AFTER_WAIT", "LIST_TARGET_KEYS",
		"KEEP_AT_RESTART", "FLIP_AFTER_WAITS", "LOG_BELOW_ABSENT", "NEW_LEDGER_WAITS", "EXPORT_WAITS",
	},
	plainFallbacks:    {"LOG_FALLBACK_KEYS", "LIST_FALLBACK_KEYS", "LOG_FALLEN_BACK", "LOG_POSSIBLE_FALLBACK"},
	ancestorFallbacks: {"WAIT_FOR_FALLBACKS"},
	enforcedFallbacks: {"LOG_FALLBACK_DELETIONS", "LOG_ENFORCED_FALLBACK"},
	chunks:            {"LIST_AFTER_CHUNKS"},
	evictions:         {"LIST_BELOW_EVICTED"},
	partialRounds:     {"LIST_BELOW_DELETED", "LIST_BELOW_REPLACED", "LIST_BELOW_ABSENT", "KEEP_UNTIL_APPLIED", "LIST_BEFORE_ROUND"},
}

func (variant linkVariant) searchModel(t *testing.T, defines ...string) string {
	t.Helper()
	for option := range strings.FieldsSeq(string(variant)) {
		defines = append(defines, "-D"+option)
	}
	return runVerifier(t, "links.pml", []string{"-O1"}, defines...)
}

func TestChangingLinksLoseNoRow(t *testing.T) {
	t.Parallel()
	for _, variant := range slices.AppendSeq([]linkVariant{longerHistories}, maps.Keys(linkGuards)) {
		t.Run(string(variant), func(t *testing.T) {
			t.Parallel()
			report := variant.searchModel(t)
			require.Contains(t, report, "errors: 0\n")
			require.NotContains(t, report, "Search not completed")
			t.Log(stateCountPattern.FindString(report))
		})
	}
}

func TestNeighboursPendingKeyDoesNotDelayTheFlip(t *testing.T) {
	t.Parallel()
	require.Contains(t, plainLinks.searchModel(t, "-DFLIP_WITH_PENDING_KEY"), "(pending_keys==0)")
}

func TestRemovingAnyLinkGuardGivesCounterexample(t *testing.T) {
	t.Parallel()
	var testedGuards []string
	for variant, guards := range linkGuards {
		testedGuards = append(testedGuards, guards...)
		for _, guard := range guards {
			t.Run(guard, func(t *testing.T) {
				t.Parallel()
				require.Contains(t, variant.searchModel(t, "-DREMOVED="+guard), "pan:1: assertion violated")
			})
		}
	}
	require.ElementsMatch(t, listGuards(t, "links.pml"), testedGuards)
}
