// The dialog that plans a move, and starts it if the plan has no blocking problem.

import { callOperator, describeFailure, findMove, longTimeoutMilliseconds, sendCommand } from "./api.js";
import { createEmptyNote, createFigure, createNotice, isReplicating } from "./components.js";
import { createElement, getElement, showDialog } from "./dom.js";
import { formatBytes, formatCount, formatMilliseconds, formatPhase, toNumber } from "./format.js";

const dialog = getElement("planner");
const form = dialog.querySelector("form");
const fields = form.elements;
// Incremented whenever a plan on its way becomes obsolete.
let planNumber = 0;
let startedMove;
// The source of the plan that is shown.
let plannedSource;

// Resolves to the move, or to undefined if the user has started none. source is null if it is unknown.
export async function openPlanner(cells, tenant, source) {
  form.reset();
  fields.tenant.value = tenant;
  const getWarning = (cell) => (cell.isolated && "isolated for one tenant") || (!cell.reachable && "unreachable") || "";
  const targets = cells.filter((cell) => cell.name !== source && !cell.draining)
    .sort((a, b) => getWarning(a).localeCompare(getWarning(b)) || toNumber(a.sizeBytes) - toNumber(b.sizeBytes));
  fields.target.replaceChildren(...targets.map((cell) =>
    createElement("option", { value: cell.name }, `${cell.name} (${getWarning(cell) || formatBytes(cell.sizeBytes)})`)));
  // Only an ordinary cell is preselected.
  fields.target.selectedIndex = targets.findIndex((cell) => !getWarning(cell));
  startedMove = undefined;
  showResult([]);
  await showDialog(dialog);
  return startedMove;
}

function showResult(nodes, canStart = false) {
  planNumber++;
  getElement("plan").replaceChildren(...nodes);
  getElement("planner-start").disabled = !canStart;
}

const getRequest = () => ({ tenant: fields.tenant.value, target: fields.target.value });

async function planMove() {
  showResult([createEmptyNote("Checking both cells…")]);
  const number = planNumber;
  try {
    const move = await findMove(fields.tenant.value);
    if (move && (isReplicating(move) || ["aborting", "purging"].includes(formatPhase(move.phase)))) {
      throw new Error(`the tenant already has a move to ${move.target}, in phase ${formatPhase(move.phase)}`);
    }
    const { source, target, plan } = await callOperator("PlanMove", { ...getRequest(), onCollision: fields.onCollision.value }, longTimeoutMilliseconds);
    const problems = plan.problems ?? [];
    if (number !== planNumber) return;
    plannedSource = source;
    showResult(renderPlan(source, target, plan, problems), !problems.some((problem) => problem.blocking));
  } catch (error) {
    if (number === planNumber) showResult([createNotice("error", `The plan failed: ${error.message}`)]);
  }
}

function renderPlan(source, target, plan, problems) {
  const durations = new Set([plan.estimatedSeconds, plan.maxEstimatedSeconds].filter(Boolean).map((seconds) => formatMilliseconds(1000 * seconds)));
  return [
    createElement("p", {}, `${source} → ${target}`),
    // Some problems end the checks before the tenant is measured.
    plan.rows && createElement("dl", { class: "figures" },
      createFigure("Rows", formatCount(plan.rows)),
      createFigure("Size", formatBytes(plan.bytes)),
      createFigure("Space on the target", formatBytes(plan.targetBytes)),
      createFigure("WAL on the target", formatBytes(plan.targetWalBytes)),
      plan.targetCapacityBytes && createFigure("Free on the target", formatBytes(Math.max(0, plan.targetCapacityBytes - toNumber(plan.targetUsedBytes)))),
      durations.size > 0 && createFigure("Duration", [...durations].join(" to "))),
    ...problems.map((problem, index) => createNotice(problem.blocking ? "error" : "",
      createElement("strong", {}, problem.blocking ? "Blocked: " : "Warning: "), problem.description,
      problem.remedy && problem.remedy !== problems[index + 1]?.remedy && `\n${problem.remedy}`)),
    problems.length === 0 && createNotice("success", "All checks passed."),
  ].filter(Boolean);
}

// A request on its way cannot be withdrawn, so the dialog stays open and unchanged until its response.
function setStarting(isStarting) {
  dialog.setAttribute("closedby", isStarting ? "none" : "closerequest");
  for (const field of fields) field.disabled = isStarting || field.id === "planner-start";
}

async function startMove() {
  showResult([createEmptyNote("Starting the move…")]);
  setStarting(true);
  try {
    const options = { cutover: fields.cutover.value, onCollision: fields.onCollision.value };
    startedMove = (await sendCommand("StartMove", { ...getRequest(), source: plannedSource, options }, () => showResult([createEmptyNote("The response was lost. Checking the outcome…")]))).move;
    dialog.close();
  } catch (error) {
    showResult([createNotice("error", describeFailure("The start", error))]);
  } finally {
    setStarting(false);
  }
}

form.addEventListener("submit", (event) => {
  event.preventDefault();
  planMove();
});
form.addEventListener("input", (event) => {
  if (event.target !== fields.cutover) showResult([]);
});
dialog.addEventListener("cancel", (event) => getElement("planner-cancel").disabled && event.preventDefault());
getElement("planner-start").addEventListener("click", startMove);
getElement("planner-cancel").addEventListener("click", () => dialog.close());
