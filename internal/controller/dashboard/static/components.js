// Small elements that several views share.

import { createElement } from "./dom.js";
import { formatPhase, toNumber } from "./format.js";

export const replicatingPhases = ["queued", "preflight", "copying", "verifying", "ready", "cutover"];

export const isReplicating = (move) => replicatingPhases.includes(formatPhase(move.phase));

export function createPhaseBadge(move) {
  const phase = formatPhase(move.phase);
  if (move.paused && isReplicating(move)) return createElement("span", { class: "badge paused" }, "paused");
  return createElement("span", { class: `badge ${phase}` }, phase);
}

export function createProgressBar(label, completed, total, className = "") {
  return createElement("progress", { class: className, "aria-label": label, value: toNumber(completed), max: toNumber(total) || 1 });
}

export function createFigure(label, value, ...details) {
  return createElement("div", { class: "figure" }, createElement("dt", {}, label), createElement("dd", {}, value, details));
}

export const createEmptyNote = (...text) => createElement("p", { class: "empty" }, text);

// className is "error", "success", or "" for a warning.
export const createNotice = (className, ...text) => createElement("p", { class: `notice ${className}`, role: className === "error" && "alert" }, text);

// Each of rows is an array with the content of its cells.
export function createTable(className, titles, rows) {
  return createElement("div", { class: `table-scroll ${className}`, tabindex: 0 }, createElement("table", {},
    createElement("thead", {}, createElement("tr", {}, titles.map((title) => createElement("th", { scope: "col" }, title)))),
    createElement("tbody", {}, rows.map((row) => createElement("tr", {}, row.map((content) => createElement("td", {}, content)))))));
}

export const isCopying = (move) => ["copying", "verifying"].includes(formatPhase(move.phase));

export const createMoveProgressBar = (move) => createProgressBar("Copied and verified", move.progress?.percentComplete, 100);
