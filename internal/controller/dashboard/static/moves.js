// The list of moves: running, queued and finished.

import { callOperator, findMove } from "./api.js";
import { createEmptyNote, createMoveProgressBar, createPhaseBadge, isCopying } from "./components.js";
import { createElement } from "./dom.js";
import { formatCount, formatMilliseconds, formatPhase, toNumber } from "./format.js";
import { formatSelection } from "./selection.js";

const maxRecentMoves = 500;
const maxRowsPerGroup = 100;
const finishedPhases = ["moved", "done", "aborted", "failed"];

// Resolves to {search, exactMatch, moves}. exactMatch is the move of the tenant whose key is search, and moves has the others, oldest first.
export async function loadMoves(search) {
  const [active, recent, exactMatch] = await Promise.all([
    callOperator("ListMoves", { search, activeOnly: true }),
    callOperator("ListMoves", { search, limit: maxRecentMoves }),
    search ? findMove(search) : undefined,
  ]);
  const moveByTenant = new Map([...(active.moves ?? []), ...(recent.moves ?? [])].map((move) => [move.tenant, move]));
  moveByTenant.delete(exactMatch?.tenant);
  return { search, exactMatch, moves: [...moveByTenant.values()].sort((a, b) => Date.parse(a.createTime) - Date.parse(b.createTime)) };
}

// Returns the groups in display order.
export function groupMoves({ exactMatch, moves }) {
  const isQueued = (move) => formatPhase(move.phase) === "queued";
  const isFinished = (move) => finishedPhases.includes(formatPhase(move.phase));
  const getPriority = (move) => toNumber(move.options?.priority);
  return [
    { title: "Exact match", moves: exactMatch ? [exactMatch] : [] },
    { title: "Running", moves: moves.filter((move) => !isQueued(move) && !isFinished(move)) },
    { title: "Queue", moves: moves.filter(isQueued).sort((a, b) => getPriority(b) - getPriority(a)) },
    { title: "Finished", moves: moves.filter(isFinished).reverse() },
  ].filter((group) => group.moves.length > 0);
}

// The rows of all groups are siblings, so that a row keeps the focus when it changes its group.
export function renderMoves(list, selectedTenant) {
  const groups = groupMoves(list);
  if (groups.length === 0) return [createEmptyNote(list.search ? "No move matches the filter." : "No moves yet.")];
  return groups.flatMap((group) => [
    createElement("h3", {}, group.title, createElement("span", { class: "count" }, formatCount(group.moves.length))),
    ...group.moves.slice(0, maxRowsPerGroup).map((move) => createMoveRow(move, move.tenant === selectedTenant)),
    group.moves.length > maxRowsPerGroup && createEmptyNote(`${formatCount(group.moves.length - maxRowsPerGroup)} more. Use the filter.`),
  ]).filter(Boolean);
}

function createMoveRow(move, isSelected) {
  const note = move.error || (move.waitingFor && `waiting for ${move.waitingFor}`) || (move.pauseMs && `write pause ${formatMilliseconds(move.pauseMs)}`);
  return createElement("a", { class: "move-row", href: formatSelection({ tenant: move.tenant }), "data-key": move.tenant, "aria-current": isSelected && "true" },
    createElement("span", { class: "title-row" }, createElement("bdi", { class: "tenant" }, move.tenant), createPhaseBadge(move)),
    createElement("span", { class: "muted note" }, `${move.source} → ${move.target}`, note ? ` · ${note}` : ""),
    isCopying(move) && createMoveProgressBar(move));
}
