// Small elements that several views share.

import { createElement } from "./dom.js";
import { formatPhase, toNumber } from "./format.js";

export const replicatingPhases = ["queued", "preflight", "copying", "verifying", "ready", "cutover"];

export const isReplicating = (move) => replicatingPhases.includes(formatPhase(move.phase));

export const canPause = (move) => isReplicating(move) || formatPhase(move.phase) === "purging";

export const hasFailedAudit = (move) =>
  Boolean(move.copyAudits?.some((audit) => audit.state === "COPY_AUDIT_STATE_FAILED" && move.retainedCells?.includes(audit.cell)));

export function createPhaseBadge(move) {
  const phase = formatPhase(move.phase);
  if (hasFailedAudit(move) && !isReplicating(move)) return createElement("span", { class: "badge failed" }, "audit failed");
  if (move.paused && canPause(move)) return createElement("span", { class: "badge paused" }, "paused");
  return createElement("span", { class: `badge ${phase}` }, phase);
}

export function createProgressBar(label, completed, total, className = "") {
  return createElement("progress", { class: className, "aria-label": label, value: toNumber(completed), max: toNumber(total) || 1 });
}

export function createFigure(label, value, ...details) {
  return createElement("div", { class: "figure" }, createElement("dt", {}, label), createElement("dd", {}, value, details));
}

export const createEmptyNote = (...text) => createElement("p", { class: "empty" }, text);

// The controllers' messages put a command between backticks, and a tenant key, which can contain backticks, between double quotes.
export const formatMessage = (message) => message.split(/("(?:[^"\\]|\\.)*"|`cellshift (?:[^`']|'[^']*')+`)/)
  .map((part, index) => (index % 2 && part.startsWith("`") ? createElement("code", {}, part.slice(1, -1)) : part));

// className is "error", "success", "neutral", or "" for a warning. Each of content is a node or a message.
export const createNotice = (className, ...content) => createElement("p", { class: `notice ${className}`, role: className === "error" && "alert" },
  content.map((part) => (typeof part === "string" ? formatMessage(part) : part)));

export const unknownValue = "unknown";

// Each of rows is an array with the content of its cells.
export function createTable(className, titles, rows) {
  return createElement("div", { class: `table-scroll ${className}`, tabindex: 0 }, createElement("table", {},
    createElement("thead", {}, createElement("tr", {}, titles.map((title) => createElement("th", { scope: "col" }, title)))),
    createElement("tbody", {}, rows.map((row) => createElement("tr", {}, row.map((content) => createElement("td", {}, content)))))));
}

export const isCopying = (move) => ["copying", "verifying"].includes(formatPhase(move.phase));

export const createMoveProgressBar = (move) => createProgressBar("Copied and verified", move.progress?.percentComplete, 100);
