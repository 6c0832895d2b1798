// One move: its actions, phases, figures, plots, cutover attempts and tables.

import { actions } from "./actions.js";
import { createTimeSeries, createTimeline, roundUpBinary, roundUpDecimal } from "./charts.js";
import { createFigure, createPhaseBadge, createProgressBar, isReplicating, replicatingPhases } from "./components.js";
import { createElement } from "./dom.js";
import { formatBytes, formatCount, formatDateTime, formatMilliseconds, formatPhase, formatTime, toNumber } from "./format.js";

const plottedSeries = [
  { title: "Lag", field: "lagMs", className: "lag", formatValue: formatMilliseconds, roundUp: roundUpDecimal },
  { title: "Retained WAL", field: "retainedWalBytes", className: "wal", formatValue: formatBytes, roundUp: roundUpBinary },
];

export function renderDetail(move, samples, actionError) {
  const attempts = move.attempts ?? [];
  const tables = move.progress?.tables ?? [];
  return [
    createHeading(move),
    createPhaseSteps(move),
    createElement("div", { class: "notices" },
      actionError && createElement("p", { class: "notice error", role: "alert" }, actionError),
      move.error && createElement("p", { class: "notice error" }, move.error),
      move.waitingFor && createElement("p", { class: "notice" }, createElement("strong", {}, "Waiting for: "), move.waitingFor),
      createAuditNotices(move),
      createReverseNotice(move)),
    createElement("dl", { class: "figures" }, listFigures(move)),
    createElement("div", { class: "charts" }, plottedSeries.map((series) => createTimeSeries(series, samples))),
    attempts.length > 0 && createElement("div", { class: "attempts" }, createElement("h4", {}, "Cutover"), attempts.toReversed().map(createTimeline)),
    tables.length > 0 && createElement("div", {}, createElement("h4", {}, `Tables (${tables.length})`), createTableProgress(tables)),
  ].filter(Boolean);
}

function createHeading(move) {
  // Each action keeps its own button, so that a change of phase cannot give the focused button another meaning.
  const buttons = Object.entries(actions).map(([method, action]) =>
    createElement("button", { type: "button", class: action.className, "data-method": method, hidden: !action.isAvailable(move) }, action.label));
  return createElement("div", { class: "heading" },
    createElement("div", {},
      createElement("h3", {}, createElement("span", {}, "Tenant ", createElement("bdi", { class: "tenant" }, move.tenant)), createPhaseBadge(move)),
      createElement("p", { class: "muted" },
        [`${move.source} → ${move.target}`, move.isRevert && "revert", `created ${formatDateTime(move.createTime)}`, move.mover].filter(Boolean).join(" · "))),
    createElement("div", { class: "actions" }, buttons));
}

function createPhaseSteps(move) {
  const phases = [...replicatingPhases, "moved"];
  const changes = move.phaseChanges ?? [];
  const entryTimes = new Map(changes.map((change) => [formatPhase(change.phase), change.time]));
  const currentIndex = phases.indexOf(formatPhase(move.phase));
  const reachedIndex = currentIndex >= 0 ? currentIndex : phases.findLastIndex((phase) => entryTimes.has(phase));
  return createElement("ol", { class: "phases" }, phases.map((phase, index) =>
    createElement("li", { class: index <= reachedIndex && "reached", "aria-current": index === currentIndex && "step" },
      phase,
      createElement("small", {}, index <= reachedIndex && entryTimes.has(phase) && formatTime(entryTimes.get(phase))))));
}

function createAuditNotices(move) {
  return (move.copyAudits ?? [])
    .filter((audit) => audit.state === "COPY_AUDIT_STATE_FAILED" && move.retainedCells?.includes(audit.cell))
    .map((audit) => createElement("p", { class: "notice error" },
      `The copy audit on ${audit.cell} has failed. Keys that differ: ${audit.unexplainedCount}, such as ${audit.differences[0]}`));
}

function createReverseNotice(move) {
  if (move.reverse?.running) {
    return createElement("p", { class: "notice success" },
      `The copy on ${move.source} is kept current until ${formatDateTime(move.reverse.expireTime)}, for a revert.`);
  }
  return move.reverse?.error && createElement("p", { class: "notice" }, `Reverse replication stopped: ${move.reverse.error}`);
}

function listFigures(move) {
  const progress = move.progress ?? {};
  const elapsed = (move.finishTime ? Date.parse(move.finishTime) : Date.now()) - Date.parse(move.createTime);
  const copied = [createFigure("Rows copied", formatCount(progress.rowsCopied)), createFigure("Size copied", formatBytes(progress.bytesCopied))];
  if (!isReplicating(move)) {
    return [
      copied,
      createFigure("Changes applied", formatCount(progress.changesApplied)),
      createFigure("Duration", formatMilliseconds(Math.max(elapsed, 0))),
      Boolean(move.pauseMs) && createFigure("Write pause", formatMilliseconds(move.pauseMs)),
      Boolean(progress.rowsDeleted) && createFigure("Rows deleted", formatCount(progress.rowsDeleted)),
    ];
  }
  return [
    copied,
    createFigure("Rate", `${formatBytes(progress.bytesPerSecond)}/s`),
    createFigure("Lag", formatMilliseconds(progress.lagMs)),
    createFigure("Retained WAL", formatBytes(progress.retainedWalBytes)),
    createFigure("Time left", progress.etaSeconds ? formatMilliseconds(1000 * progress.etaSeconds) : "–"),
  ];
}

function createTableProgress(tables) {
  const createChunkCell = (label, completed, total, className) =>
    createElement("td", {}, createElement("span", { class: "chunks" },
      createProgressBar(label, completed, total, className), `${formatCount(completed)}/${formatCount(total)}`));
  const largestFirst = tables.toSorted((a, b) => toNumber(b.chunksTotal) - toNumber(a.chunksTotal) || a.table.localeCompare(b.table));
  return createElement("div", { class: "table-scroll", tabindex: 0 }, createElement("table", {},
    createElement("thead", {}, createElement("tr", {},
      ["Table", "Rows copied", "Chunks copied", "Chunks verified"].map((title) => createElement("th", { scope: "col" }, title)))),
    createElement("tbody", {}, largestFirst.map((table) =>
      createElement("tr", {},
        createElement("td", {}, table.table),
        createElement("td", {}, formatCount(table.rowsCopied)),
        createChunkCell("Chunks copied", table.chunksCopied, table.chunksTotal),
        createChunkCell("Chunks verified", table.chunksVerified, table.chunksTotal, "verified"))))));
}
