// One move: its actions, phases, figures, plots, cutover attempts and tables.

import { actions } from "./actions.js";
import { createTimeSeries, createTimeline, roundUpBinary, roundUpDecimal } from "./charts.js";
import {
  createFigure, createMoveProgressBar, createNotice, createPhaseBadge, createProgressBar, createTable, isCopying, isReplicating, replicatingPhases, unknownValue,
} from "./components.js";
import { createElement } from "./dom.js";
import { formatBytes, formatCount, formatDateTime, formatMilliseconds, formatPhase, formatTime, toNumber } from "./format.js";

const plottedSeries = [
  { title: "Lag", getValue: (sample) => sample.lagMs, className: "lag", formatValue: formatMilliseconds, roundUp: roundUpDecimal },
  // Without a lag, no mover has reported.
  { title: "Retained WAL", getValue: (sample) => (sample.retainedWalBytes || sample.lagMs ? toNumber(sample.retainedWalBytes) : undefined), className: "wal", formatValue: formatBytes, roundUp: roundUpBinary },
  ...["source", "target"].map((side) => ({
    title: `Neighbours' p99 on the ${side}`, getValue: (sample) => sample[`${side}NeighbourP99Ms`], className: "neighbours", formatValue: formatMilliseconds, roundUp: roundUpDecimal,
  })),
];

// command is the latest action's {isPending, message}, or null.
export function renderDetail({ move, samples, readOnly }, command) {
  const attempts = move.attempts ?? [];
  const tables = move.progress?.tables ?? [];
  return [
    createHeading(move, readOnly || Boolean(command?.isPending)),
    createPhaseSteps(move),
    createElement("div", { class: "notices" },
      command && createNotice(command.isPending ? "" : "error", command.message),
      move.error && createNotice("error", move.error),
      move.waitingFor && createNotice("", createElement("strong", {}, "Waiting for: "), move.waitingFor),
      isReplicating(move) && createCutoverNotices(move),
      createDeadlineNotice(move),
      move.warnings?.map((warning) => createNotice("", warning)),
      move.copyAudits?.map((audit) => createAuditNotice(move, audit)),
      createReverseNotice(move)),
    createElement("dl", { class: "figures" }, listFigures(move)),
    createElement("div", { class: "charts" }, plottedSeries.map((series) => createTimeSeries(series, samples))),
    attempts.length > 0 && createElement("div", { class: "attempts" }, createElement("h4", {}, "Cutover"), attempts.toReversed().map(createTimeline)),
    tables.length > 0 && createElement("div", {}, createElement("h4", {}, `Tables (${tables.length})`), createTableProgress(tables)),
  ].filter(Boolean);
}

function createHeading(move, hidesActions) {
  // Each action keeps its own button, so that a change of phase cannot give the focused button another meaning.
  const buttons = Object.entries(actions).map(([method, action]) =>
    createElement("button", { type: "button", class: action.className, "data-method": method, hidden: hidesActions || !action.isAvailable(move) }, action.label));
  return createElement("div", { class: "heading", "data-key": move.id },
    createElement("div", {},
      createElement("h3", {}, createElement("span", {}, "Tenant ", createElement("bdi", { class: "tenant" }, move.tenant)), createPhaseBadge(move)),
      createElement("p", { class: "muted" },
        [`${move.source} → ${move.target}`, move.isRevert && "revert", `created ${formatDateTime(move.createTime)}`, move.mover].filter(Boolean).join(" · "))),
    createElement("div", { class: "actions" }, buttons,
      createElement("button", { type: "button", "data-tenant": move.tenant, hidden: hidesActions || formatPhase(move.phase) !== "failed" }, "Plan again")));
}

function createCutoverNotices({ cutoverRequested, cutoverRequestExpireTime, paused, options: { cutoverWindow } = {} }) {
  return [
    cutoverRequested && createNotice("", "The cutover is requested", cutoverRequestExpireTime ? ` until ${formatDateTime(cutoverRequestExpireTime)}` : "", paused ? ", and follows Resume." : "."),
    cutoverWindow && createNotice("neutral", `The cutover window is from ${formatDateTime(cutoverWindow.startTime)} to ${formatDateTime(cutoverWindow.endTime)}.`),
  ];
}

function createDeadlineNotice({ deadline, options }) {
  if (!deadline) return false;
  const state = deadline.state?.replace("DEADLINE_STATE_", "").replace("_", " ").toLowerCase() ?? "no estimate";
  return createNotice(["behind schedule", "missed"].includes(state) ? "" : "neutral",
    createElement("strong", {}, `Deadline ${formatDateTime(options.limits.deadline)}: `), state, deadline.remedy ? `; ${deadline.remedy}` : "");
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

function createAuditNotice(move, audit) {
  const state = audit.state.replace("COPY_AUDIT_STATE_", "").toLowerCase();
  const subject = `The audit of the old copy on ${audit.cell}`;
  if (!move.retainedCells?.includes(audit.cell)) return createNotice("neutral", `${subject}, before its deletion: ${state}.`);
  const progress = move.reverse?.progress ?? {};
  const describeDifferences = (count) => `Keys that differ: ${formatCount(count)}, such as ${audit.differences?.[0]}. \`cellshift move restore\` shows and restores the old rows.`;
  switch (state) {
    case "running":
      return createNotice("neutral", `${subject} is running`,
        progress.waitingFor ? `, and waits for ${progress.waitingFor}.` : `: ${formatCount(progress.chunksAudited)} chunks so far.`);
    case "passed":
      return createNotice("success", `${subject} has passed.`);
    case "explained":
      return createNotice("", `${subject} has found changes after DDL, a failover or a gap in the log. `, describeDifferences(audit.explainedCount));
    case "failed":
      return createNotice("error", `${subject} has failed. `, describeDifferences(audit.unexplainedCount));
    default:
      return createNotice("", `${subject} was ${state}`, audit.error ? `: ${audit.error}` : ".");
  }
}

function createReverseNotice({ source, reverse }) {
  if (!reverse?.running) return reverse?.error && createNotice("", `Reverse replication stopped: ${reverse.error}`);
  if (reverse.waitingFor) return createNotice("", `The copy on ${source} is not current. Reverse replication is waiting for ${reverse.waitingFor}`);
  return createNotice("success", `The copy on ${source} is kept current until ${formatDateTime(reverse.expireTime)}, for a revert.`);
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
      (progress.chunksTotal || progress.rowsCopied) && copied,
      progress.chunksTotal && createFigure("Chunks verified", `${formatCount(progress.chunksVerified)} of ${formatCount(progress.chunksTotal)}`),
      createFigure("Changes applied", formatCount(progress.changesApplied)),
      createFigure("Duration", formatMilliseconds(Math.max(elapsed, 0))),
      Boolean(move.pauseMs) && createFigure("Write pause", formatMilliseconds(move.pauseMs)),
      Boolean(progress.rowsDeleted) && createFigure("Rows deleted", formatCount(progress.rowsDeleted)),
    ];
  }
  // The lag is zero unless a mover reports the move's rounds. A mover that has no plan of chunks has not read the stored progress.
  const formatMeasured = (value, formatValue) => (value || progress.lagMs ? formatValue(value) : unknownValue);
  return [
    isCopying(move) && (progress.chunksTotal
      ? createFigure("Progress", `${Math.floor(toNumber(progress.percentComplete))}%`, createMoveProgressBar(move))
      : createFigure("Progress", unknownValue)),
    progress.chunksTotal && copied,
    createFigure("Rate", formatMeasured(progress.bytesPerSecond, (value) => `${formatBytes(value)}/s`)),
    createFigure("Lag", formatMeasured(progress.lagMs, formatMilliseconds)),
    createFigure("Retained WAL", formatMeasured(progress.retainedWalBytes, formatBytes)),
    isCopying(move) && createFigure("Time left", progress.etaSeconds ? formatMilliseconds(1000 * progress.etaSeconds) : unknownValue),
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
