package history

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestCheckGlobalClassifiesHistories(t *testing.T) {
	t.Parallel()
	found := func(kind GlobalKind, version int64) GlobalOperation {
		return GlobalOperation{Kind: kind, Found: true, Version: version}
	}
	insert, update, reference, deletion := found(GlobalInsert, 0), found(GlobalUpdate, 1), found(GlobalReference, 0), found(GlobalDelete, 0)
	getState := func(referenceCount int64, versions ...int64) GlobalState {
		state := GlobalState{Versions: []map[GlobalKey]int64{{}, {}}, ReferenceCounts: map[GlobalKey]int64{0: referenceCount}}
		for cell, version := range versions {
			state.Versions[cell][0] = version
		}
		return state
	}
	for name, test := range map[string]struct {
		operations []GlobalOperation
		final      GlobalState
		expected   []ViolationKind
	}{
		"a tenant lags behind the home": {[]GlobalOperation{insert, {Kind: GlobalTenantRead}, reference, update, found(GlobalTenantRead, 0)}, getState(1, 1, 1), nil},
		"unknown update":                {[]GlobalOperation{insert, {Kind: GlobalUpdate, Outcome: OutcomeUnknown}}, getState(0, 1, 1), nil},
		"deletion":                      {[]GlobalOperation{insert, reference, deletion, {Kind: GlobalReference}}, getState(0), nil},
		"second sign-up":                {[]GlobalOperation{insert, insert}, getState(0, 0, 0), []ViolationKind{DuplicateWrite}},
		"old read on the home":          {[]GlobalOperation{insert, update, found(GlobalHomeRead, 0)}, getState(0, 1, 1), []ViolationKind{StaleRead}},
		"a tenant's read goes back":     {[]GlobalOperation{insert, update, found(GlobalTenantRead, 1), found(GlobalTenantRead, 0)}, getState(0, 1, 1), []ViolationKind{StaleRead}},
		"a deleted row returns":         {[]GlobalOperation{insert, found(GlobalTenantRead, 0), deletion, {Kind: GlobalTenantRead}, found(GlobalTenantRead, 0)}, getState(0), []ViolationKind{StaleRead}},
		"a new row is not referable":    {[]GlobalOperation{insert, {Kind: GlobalReference}}, getState(0, 0, 0), []ViolationKind{StaleRead}},
		"a replica differs":             {[]GlobalOperation{insert, update}, getState(0, 1, 0), []ViolationKind{CorruptRow}},
		"lost update":                   {[]GlobalOperation{insert, update}, getState(0, 0, 0), []ViolationKind{LostWrite}},
		"lost reference":                {[]GlobalOperation{insert, reference}, getState(0, 0, 0), []ViolationKind{LostWrite}},
		"lost row":                      {[]GlobalOperation{insert}, getState(0), []ViolationKind{MissingRow}},
		"dangling reference":            {[]GlobalOperation{insert, reference, deletion}, getState(1), []ViolationKind{CorruptRow}},
		"row without an insert":         {nil, getState(0, 0, 0), []ViolationKind{UnexplainedState}},
	} {
		for index := range test.operations {
			test.operations[index].Start, test.operations[index].End = time.Duration(2*index), time.Duration(2*index+1)
		}
		require.ElementsMatch(t, test.expected, slices.Collect(maps.Keys(CheckGlobal(test.operations, test.final).ViolationCounts)), name)
	}
}
