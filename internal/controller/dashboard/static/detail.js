// One move: its actions, phases, figures, plots, cutover attempts and tables.

import { actions } from "./actions.js";
import { createTimeSeries, createTimeline, roundUpBinary, roundUpDecimal } from "./charts.js";
import {
  createFigure, createMoveProgressBar, createNotice, createPhaseBadge, createProgressBar, createTable, isCopying, isReplicating, replicatingPhases,
} from "./components.js";
import { createElement } from "./dom.js";
import { formatBytes, formatCount, formatDateTime, formatMilliseconds, formatPhase, formatTime, toNumber } from "./format.js";

const plottedSeries = [
  { title: "Lag", field: "lagMs", className: "lag", formatValue: formatMilliseconds, roundUp: roundUpDecimal },
  { title: "Retained WAL", field: "retainedWalBytes", className: "wal", formatValue: formatBytes, roundUp: roundUpBinary },
];

export function renderDetail({ move, samples, readOnly }, actionError) {
  const attempts = move.attempts ?? [];
  const tables = move.progress?.tables ?? [];
  return [
    createHeading(move, readOnly),
    createPhaseSteps(move),
    createElement("div", { class: "notices" },
      actionError && createNotice("error", actionError),
      move.error && createNotice("error", move.error),
      move.waitingFor && createNotice("", createElement("strong", {}, "Waiting for: "), move.waitingFor),
      move.deadline?.remedy && createNotice("", createElement("strong", {}, "Behind the deadline: "), move.deadline.remedy),
      move.warnings?.map((warning) => createNotice("", warning)),
      createAuditNotices(move),
      createReverseNotice(move)),
    createElement("dl", { class: "figures" }, listFigures(move)),
    createElement("div", { class: "charts" }, plottedSeries.map((series) => createTimeSeries(series, samples))),
    attempts.length > 0 && createElement("div", { class: "attempts" }, createElement("h4", {}, "Cutover"), attempts.toReversed().map(createTimeline)),
    tables.length > 0 && createElement("div", {}, createElement("h4", {}, `Tables (${tables.length})`), createTableProgress(tables)),
  ].filter(Boolean);
}

function createHeading(move, isReadOnly) {
  // Each action keeps its own button, so that a change of phase cannot give the focused button another meaning.
  const buttons = Object.entries(actions).map(([method, action]) =>
    createElement("button", { type: "button", class: action.className, "data-method": method, hidden: isReadOnly || !action.isAvailable(move) }, action.label));
  return createElement("div", { class: "heading", "data-key": move.id },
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
    .map((audit) => createNotice("error",
      `The copy audit on ${audit.cell} has failed. Keys that differ: ${audit.unexplainedCount}, such as ${audit.differences[0]}`));
}

function createReverseNotice(move) {
  if (move.reverse?.running) {
    return createNotice("success",
      `The copy on ${move.source} is kept current until ${formatDateTime(move.reverse.expireTime)}, for a revert.`);
  }
  return move.reverse?.error && createNotice("", `Reverse replication stopped: ${move.reverse.error}`);
}

function listFigures(move) {
  const progress = move.progress ?? {};
  const elapsed = (move.finishTime ? Date.parse(move.finishTime) : Date.now()) - Date.parse(move.createTime);
  const createTotal = (total, formatValue) => isCopying(move) && total && createElement("small", {}, ` of about ${formatValue(total)}`);
  const copied = [
    createFigure("Rows copied", formatCount(progress.rowsCopied), createTotal(progress.rowsEstimated, formatCount)),
    createFigure("Size copied", formatBytes(progress.bytesCopied), createTotal(progress.bytesEstimated, formatBytes)),
  ];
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
    isCopying(move) && createFigure("Progress", `${Math.floor(toNumber(progress.percentComplete))}%`, createMoveProgressBar(move)),
    copied,
    createFigure("Rate", `${formatBytes(progress.bytesPerSecond)}/s`),
    createFigure("Lag", formatMilliseconds(progress.lagMs)),
    createFigure("Retained WAL", formatBytes(progress.retainedWalBytes)),
    createFigure("Time left", progress.etaSeconds ? formatMilliseconds(1000 * progress.etaSeconds) : "–"),
  ];
}

function createTableProgress(tables) {
  const createChunkCount = (label, completed, total, className) =>
    createElement("span", { class: "chunks" }, createProgressBar(label, completed, total, className), `${formatCount(completed)}/${formatCount(total)}`);
  const largestFirst = tables.toSorted((a, b) => toNumber(b.chunksTotal) - toNumber(a.chunksTotal) || a.table.localeCompare(b.table));
  return createTable("table-progress", ["Table", "Rows copied", "Chunks copied", "Chunks verified"], largestFirst.map((table) => [
    table.table,
    formatCount(table.rowsCopied),
    createChunkCount("Chunks copied", table.chunksCopied, table.chunksTotal),
    createChunkCount("Chunks verified", table.chunksVerified, table.chunksTotal, "verified"),
  ]));
}
