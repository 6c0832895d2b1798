// The cells and their load.

import { createEmptyNote, createFigure, createProgressBar, formatMessage, unknownValue } from "./components.js";
import { createElement } from "./dom.js";
import { formatBytes, formatCount, toNumber } from "./format.js";
import { formatSelection } from "./selection.js";

// The cells that need attention come first, and then the largest.
export function renderCells(cells, selectedCell) {
  if (cells.length === 0) {
    return [createEmptyNote("No cell is registered. Run ", createElement("code", {}, "cellshift cell add NAME --dsn DSN"), ".")];
  }
  const maxSize = Math.max(...cells.map((cell) => toNumber(cell.sizeBytes)));
  const maxWrites = Math.max(...cells.map((cell) => toNumber(cell.writesPerSecond)));
  const isFaulty = (cell) => ["unreachable", "error", "full"].includes(getState(cell));
  return cells.toSorted((a, b) => isFaulty(b) - isFaulty(a) || toNumber(b.sizeBytes) - toNumber(a.sizeBytes)).map((cell) =>
    createElement("a", { class: "card cell", href: formatSelection({ cell: cell.name }), "data-key": cell.name, "aria-current": cell.name === selectedCell && "true" },
      createElement("div", { class: "title-row" },
        createElement("h3", {}, cell.name),
        createElement("span", { class: "muted" }, describeMoves(cell)),
        createElement("span", { class: `badge ${getState(cell)}` }, getState(cell))),
      createElement("dl", {},
        createFigure("Tenants", formatCount(cell.tenantCount)),
        cell.reachable ? listLoadFigures(cell, maxSize, maxWrites) : ["Size", "Writes/s", "Retained WAL"].map((label) => createFigure(label, unknownValue))),
      cell.error && createElement("p", { class: "error-text" }, formatMessage(cell.error))));
}

const listLoadFigures = (cell, maxSize, maxWrites) => [
  createFigure(cell.capacityBytes ? `Size, of ${formatBytes(cell.capacityBytes)}` : "Size", formatBytes(cell.sizeBytes),
    createProgressBar("Size, relative to the largest cell", cell.sizeBytes, maxSize)),
  createFigure("Writes/s", formatCount(cell.writesPerSecond), createProgressBar("Writes, relative to the busiest cell", cell.writesPerSecond, maxWrites)),
  createFigure("Retained WAL", formatBytes(cell.retainedWalBytes)),
];

function describeMoves(cell) {
  return [cell.outgoingMoves && `${cell.outgoingMoves} moving out`, cell.incomingMoves && `${cell.incomingMoves} moving in`,
    cell.oldCopyTenants && `old copies: ${formatCount(cell.oldCopyTenants.length)}`]
    .filter(Boolean).join(", ");
}

function getState(cell) {
  if (!cell.reachable) return "unreachable";
  if (cell.error) return "error";
  // No move may fill a cell beyond this fraction.
  if (cell.capacityBytes && toNumber(cell.sizeBytes) + toNumber(cell.retainedWalBytes) > 0.9 * cell.capacityBytes) return "full";
  if (cell.draining) return "draining";
  return cell.isolated ? "isolated" : "healthy";
}
