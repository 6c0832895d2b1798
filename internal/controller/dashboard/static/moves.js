// The list of moves: running, queued and finished.

import { callOperator, findMove } from "./api.js";
import { createEmptyNote, createMoveProgressBar, createPhaseBadge, formatMessage, hasFailedAudit, isCopying } from "./components.js";
import { createElement } from "./dom.js";
import { formatCount, formatMilliseconds, formatPhase, toNumber } from "./format.js";
import { formatSelection } from "./selection.js";

const maxRecentMoves = 500;
const maxRowsPerGroup = 100;
// Failures come first, so many old ones would hide the running moves.
const maxUnfilteredFailures = 5;
const finishedPhases = ["moved", "done", "aborted", "failed"];

// Resolves to {search, exactMatch, moves}. exactMatch is the move of the tenant whose key is search, and moves has the others, oldest first.
export async function loadMoves(search) {
  const [failed, active, recent, exactMatch] = await Promise.all([
    search ? {} : callOperator("ListMoves", { search: "failed", limit: maxRecentMoves }),
    callOperator("ListMoves", { search, activeOnly: true }),
    callOperator("ListMoves", { search, limit: maxRecentMoves }),
    search ? findMove(search) : undefined,
  ]);
  const moveByTenant = new Map([failed, active, recent].flatMap((response) => response.moves ?? []).map((move) => [move.tenant, move]));
  moveByTenant.delete(exactMatch?.tenant);
  return { search, exactMatch, moves: [...moveByTenant.values()].sort((a, b) => Date.parse(a.createTime) - Date.parse(b.createTime)) };
}

// Returns the groups in display order.
export function groupMoves({ search, exactMatch, moves }) {
  const getTitle = (move) => {
    const phase = formatPhase(move.phase);
    if (!finishedPhases.includes(phase)) return phase === "queued" ? "Queue" : "Running";
    return phase === "failed" || hasFailedAudit(move) ? "Failed" : "Finished";
  };
  const movesByTitle = Map.groupBy(moves, getTitle);
  const listMoves = (title) => movesByTitle.get(title) ?? [];
  const getPriority = (move) => toNumber(move.options?.priority);
  return [
    { title: "Exact match", moves: exactMatch ? [exactMatch] : [] },
    { title: "Failed", moves: listMoves("Failed").reverse(), maxRows: search ? maxRowsPerGroup : maxUnfilteredFailures },
    { title: "Running", moves: listMoves("Running") },
    { title: "Queue", moves: listMoves("Queue").sort((a, b) => getPriority(b) - getPriority(a)) },
    { title: "Finished", moves: listMoves("Finished").reverse() },
  ].filter((group) => group.moves.length > 0);
}

// The rows of all groups are siblings, so that a row keeps the focus when it changes its group.
export function renderMoves(list, selectedTenant) {
  const groups = groupMoves(list);
  if (groups.length === 0) return [createEmptyNote(list.search ? "No move matches the filter." : "No moves yet.")];
  return groups.flatMap(({ title, moves, maxRows = maxRowsPerGroup }) => [
    createElement("h3", {}, title, createElement("span", { class: "count" }, formatCount(moves.length))),
    ...moves.slice(0, maxRows).map((move) => createMoveRow(move, move.tenant === selectedTenant)),
    moves.length > maxRows && createEmptyNote(`${formatCount(moves.length - maxRows)} more. Filter by tenant, cell or phase, such as “failed”.`),
  ]).filter(Boolean);
}

function createMoveRow(move, isSelected) {
  const note = move.error || (move.waitingFor && `waiting for ${move.waitingFor}`) || (move.pauseMs && `write pause ${formatMilliseconds(move.pauseMs)}`);
  return createElement("a", { class: "move-row", href: formatSelection({ tenant: move.tenant }), "data-key": move.tenant, "aria-current": isSelected && "true" },
    createElement("span", { class: "title-row" }, createElement("bdi", { class: "tenant" }, move.tenant), createPhaseBadge(move)),
    createElement("span", { class: "muted note" }, `${move.source} → ${move.target}`, note ? formatMessage(` · ${note}`) : ""),
    isCopying(move) && createMoveProgressBar(move));
}
