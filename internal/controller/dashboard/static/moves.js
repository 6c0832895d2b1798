// The list of moves: running, queued and finished.

import { createEmptyNote, createPhaseBadge, createProgressBar } from "./components.js";
import { createElement } from "./dom.js";
import { formatCount, formatMilliseconds, formatPhase, toNumber } from "./format.js";

const maxRowsPerGroup = 100;
const finishedPhases = ["moved", "done", "aborted", "failed"];

// Returns the groups in display order. moves must be oldest first.
export function groupMoves(moves) {
  const isQueued = (move) => formatPhase(move.phase) === "queued";
  const isFinished = (move) => finishedPhases.includes(formatPhase(move.phase));
  const getPriority = (move) => toNumber(move.options?.priority);
  return [
    { title: "Running", moves: moves.filter((move) => !isQueued(move) && !isFinished(move)) },
    { title: "Queue", moves: moves.filter(isQueued).sort((a, b) => getPriority(b) - getPriority(a)) },
    { title: "Finished", moves: moves.filter(isFinished).reverse() },
  ].filter((group) => group.moves.length > 0);
}

export function renderMoves(moves, filter, selectedTenant) {
  if (moves.length === 0) {
    return [createEmptyNote("No moves yet. Run ", createElement("code", {}, "cellshift move start TENANT --to CELL"), ".")];
  }
  const matchesFilter = (move) => [move.tenant, move.source, move.target].some((text) => text?.toLowerCase().includes(filter.toLowerCase()));
  const groups = groupMoves(moves.filter(matchesFilter));
  if (groups.length === 0) return [createEmptyNote("No move matches the filter.")];
  return groups.map((group) =>
    createElement("div", {},
      createElement("h3", {}, group.title, createElement("span", { class: "count" }, formatCount(group.moves.length))),
      group.moves.slice(0, maxRowsPerGroup).map((move) => createMoveRow(move, move.tenant === selectedTenant)),
      group.moves.length > maxRowsPerGroup && createEmptyNote(`${formatCount(group.moves.length - maxRowsPerGroup)} more. Use the filter.`)));
}

function createMoveRow(move, isSelected) {
  const progress = move.progress ?? {};
  const showsProgress = ["copying", "verifying"].includes(formatPhase(move.phase));
  const note = move.error || (move.waitingFor && `waiting for ${move.waitingFor}`) || (move.pauseMs && `write pause ${formatMilliseconds(move.pauseMs)}`);
  return createElement("a", { class: "move-row", href: `#${new URLSearchParams({ tenant: move.tenant })}`, "aria-current": isSelected && "true" },
    createElement("span", { class: "title-row" }, createElement("bdi", { class: "tenant" }, move.tenant), createPhaseBadge(move)),
    createElement("span", { class: "muted note" }, `${move.source} → ${move.target}`, note ? ` · ${note}` : ""),
    showsProgress && createProgressBar("Chunks copied and verified",
      toNumber(progress.chunksCopied) + toNumber(progress.chunksVerified), 2 * toNumber(progress.chunksTotal)));
}
