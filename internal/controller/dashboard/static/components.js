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
