// The cells and their load.

import { createEmptyNote, createFigure, createProgressBar } from "./components.js";
import { createElement } from "./dom.js";
import { formatBytes, formatCount, toNumber } from "./format.js";

export function renderCells(cells) {
  if (cells.length === 0) {
    return [createEmptyNote("No cell is registered. Run ", createElement("code", {}, "cellshift cell add NAME --dsn DSN"), ".")];
  }
  const maxSize = Math.max(...cells.map((cell) => toNumber(cell.sizeBytes)));
  const maxWrites = Math.max(...cells.map((cell) => toNumber(cell.writesPerSecond)));
  return cells.map((cell) =>
    createElement("article", { class: "card cell" },
      createElement("div", { class: "title-row" },
        createElement("h3", {}, cell.name),
        createElement("span", { class: "muted" }, describeMoves(cell)),
        createStateBadge(cell)),
      createElement("dl", {},
        createFigure("Tenants", formatCount(cell.tenantCount)),
        createFigure("Size", formatBytes(cell.sizeBytes), createProgressBar("Size, relative to the largest cell", cell.sizeBytes, maxSize)),
        createFigure("Writes/s", formatCount(cell.writesPerSecond), createProgressBar("Writes, relative to the busiest cell", cell.writesPerSecond, maxWrites)),
        createFigure("Retained WAL", formatBytes(cell.retainedWalBytes))),
      cell.error && createElement("p", { class: "error-text" }, cell.error)));
}

function describeMoves(cell) {
  return [cell.outgoingMoves && `${cell.outgoingMoves} moving out`, cell.incomingMoves && `${cell.incomingMoves} moving in`]
    .filter(Boolean).join(", ");
}

function createStateBadge(cell) {
  let state = "healthy";
  if (!cell.reachable) state = "unreachable";
  else if (cell.error) state = "error";
  else if (cell.draining) state = "draining";
  return createElement("span", { class: `badge ${state}` }, state);
}
