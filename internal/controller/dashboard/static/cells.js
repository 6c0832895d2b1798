// The cells and their load.

import { createEmptyNote, createFigure, createProgressBar, formatMessage, unknownValue } from "./components.js";
import { createElement } from "./dom.js";
import { formatBytes, formatCount, toNumber } from "./format.js";
import { formatSelection } from "./selection.js";

// The largest cell comes first.
export function renderCells(cells, selectedCell) {
  if (cells.length === 0) {
    return [createEmptyNote("No cell is registered. Run ", createElement("code", {}, "cellshift cell add NAME --dsn DSN"), ".")];
  }
  const maxSize = Math.max(...cells.map((cell) => toNumber(cell.sizeBytes)));
  const maxWrites = Math.max(...cells.map((cell) => toNumber(cell.writesPerSecond)));
  return cells.toSorted((a, b) => toNumber(b.sizeBytes) - toNumber(a.sizeBytes)).map((cell) =>
    createElement("a", { class: "card cell", href: formatSelection({ cell: cell.name }), "data-key": cell.name, "aria-current": cell.name === selectedCell && "true" },
      createElement("div", { class: "title-row" },
        createElement("h3", {}, cell.name),
        createElement("span", { class: "muted" }, describeMoves(cell)),
        createStateBadge(cell)),
      createElement("dl", {},
        createFigure("Tenants", formatCount(cell.tenantCount)),
        cell.reachable ? listLoadFigures(cell, maxSize, maxWrites) : ["Size", "Writes/s", "Retained WAL"].map((label) => createFigure(label, unknownValue))),
      cell.error && createElement("p", { class: "error-text" }, formatMessage(cell.error))));
}

const listLoadFigures = (cell, maxSize, maxWrites) => [
  createFigure(cell.capacityBytes ? `Size, of ${formatBytes(cell.capacityBytes)}` : "Size", formatBytes(cell.sizeBytes),
    createProgressBar(`Size, relative to the ${cell.capacityBytes ? "capacity" : "largest cell"}`, cell.sizeBytes, cell.capacityBytes ?? maxSize)),
  createFigure("Writes/s", formatCount(cell.writesPerSecond), createProgressBar("Writes, relative to the busiest cell", cell.writesPerSecond, maxWrites)),
  createFigure("Retained WAL", formatBytes(cell.retainedWalBytes)),
];

function describeMoves(cell) {
  return [cell.outgoingMoves && `${cell.outgoingMoves} moving out`, cell.incomingMoves && `${cell.incomingMoves} moving in`]
    .filter(Boolean).join(", ");
}

function createStateBadge(cell) {
  let state = "healthy";
  if (!cell.reachable) state = "unreachable";
  else if (cell.error) state = "error";
  else if (cell.draining) state = "draining";
  else if (cell.isolated) state = "isolated";
  return createElement("span", { class: `badge ${state}` }, state);
}
