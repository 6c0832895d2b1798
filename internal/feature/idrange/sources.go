package idrange

import "strings"

// sourceHistory makes a cell get new shares at the first restart after a move from or to it. A restore of its
// files looks like a restart, and sets its sequences back below IDs that the move or its reverse replication has copied to the other cell.
type sourceHistory struct {
	// MoveServerStart is the server's start time at the latest move from or to the cell, or empty after a restart.
	MoveServerStart string `json:"move_server_start,omitempty"`
	// HolderSuffix changes with each such restart.
	HolderSuffix string `json:"holder_suffix,omitempty"`
}

func (l *allocationTable) recordSource(source *survey) {
	l.Sources[source.cellName] = sourceHistory{source.serverStart, l.Sources[source.cellName].HolderSuffix}
}

// recordServerStart returns the holder of the cell's valid shares.
func (l *allocationTable) recordServerStart(current *survey) string {
	l.adoptHolderSuffix(current)
	if start := l.Sources[current.cellName].MoveServerStart; start != "" && start != current.serverStart {
		l.Sources[current.cellName] = sourceHistory{HolderSuffix: "/" + current.serverStart}
	}
	return current.databaseID + l.Sources[current.cellName].HolderSuffix
}

// adoptHolderSuffix keeps a lost or restored ledger from replacing shares only because it lacks their suffix.
// It takes any suffix for a cell without a history, and otherwise only that of the running server.
func (l *allocationTable) adoptHolderSuffix(current *survey) {
	history, hasHistory := l.Sources[current.cellName]
	for _, state := range current.sequences {
		if start, hasSuffix := strings.CutPrefix(state.rangeOwner, current.databaseID+"/"); hasSuffix && (!hasHistory || start == current.serverStart) {
			history.HolderSuffix = "/" + start
			l.Sources[current.cellName] = history
			return
		}
	}
}
