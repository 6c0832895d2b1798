// Signs in, polls the operator API and renders the page.

import { actions, confirmAction, runAction } from "./actions.js";
import { callOperator, clearToken, describeFailure, findMove, getToken, storeToken } from "./api.js";
import { renderCells } from "./cells.js";
import { createEmptyNote } from "./components.js";
import { renderDetail } from "./detail.js";
import { getElement, updateChildren } from "./dom.js";
import { formatTime } from "./format.js";
import { groupMoves, loadMoves, renderMoves } from "./moves.js";
import { openPlanner } from "./planner.js";
import { renderProcesses } from "./processes.js";
import { formatSelection, getSelection } from "./selection.js";
import { TenantList } from "./tenants.js";

const pollIntervalMilliseconds = 1000;
// The page is marked as stale when a refresh has taken this long.
const staleDelayMilliseconds = 2000;

// The data of the last successful refresh: {readOnly, processes, cells, list, tenant, move, samples, time}.
let snapshot = null;
// By tenant, the latest action that is running or has failed: {moveId, isPending, isUnknown, message, wasShown}.
const commands = new Map();
let pollTimer;
// Incremented by each refresh and sign-out, so that a late response is discarded.
let refreshNumber = 0;
const tenantList = new TenantList(() => renderPage());

async function loadSelectedMove(tenant) {
  const move = tenant === null ? undefined : await findMove(tenant);
  const { samples = [] } = move ? await callOperator("GetMoveHistory", { tenant }) : {};
  return { tenant, move, samples };
}

async function loadSnapshot() {
  const [{ readOnly = false }, { processes = [] }, { cells = [] }, list] = await Promise.all([
    callOperator("GetAccess"),
    callOperator("ListProcesses"),
    callOperator("ListCells"),
    loadMoves(getElement("filter").value.trim()),
  ]);
  if (location.hash === "" && list.moves.length > 0) {
    // Recording the default selection keeps it from changing under the user's pointer.
    history.replaceState(null, "", formatSelection({ tenant: groupMoves(list)[0].moves[0].tenant }));
  }
  return { readOnly, processes, cells, list, ...(await loadSelectedMove(getSelection().tenant)), time: Date.now() };
}

async function refreshPage() {
  clearTimeout(pollTimer);
  const number = ++refreshNumber;
  if (getToken() === null) return showSignIn("");
  getElement("sign-in").hidden = true;
  getElement("sign-out").hidden = false;
  const staleTimer = setTimeout(() => number === refreshNumber && showStale("the controller has not answered"), staleDelayMilliseconds);
  const isLinked = location.hash !== "";
  try {
    const loaded = await loadSnapshot();
    if (number !== refreshNumber) return;
    const isFirstSnapshot = snapshot === null;
    snapshot = loaded;
    const downCount = snapshot.processes.filter((process) => process.state !== "PROCESS_STATE_UP").length;
    showConnection("live", ["Live", snapshot.readOnly && "read-only", downCount > 0 && `processes down: ${downCount}`].filter(Boolean).join(", "));
    renderPage();
    if (isFirstSnapshot && isLinked) scrollToSelection();
  } catch (error) {
    if (number !== refreshNumber) return;
    if (error.code === "unauthenticated") return showSignIn(`The controller did not accept the sign-in: ${error.message.replace(/: set CELLSHIFT_.*/, "")}`);
    showStale(error.message);
  } finally {
    clearTimeout(staleTimer);
  }
  if (!document.hidden) pollTimer = setTimeout(refreshPage, pollIntervalMilliseconds);
}

function renderPage() {
  if (snapshot === null) return;
  const selection = getSelection();
  getElement("content").hidden = false;
  getElement("new-move").hidden = snapshot.readOnly;
  getElement("detail-title").textContent = selection.cell === null ? "Selected move" : "Selected cell";
  updateChildren(getElement("processes"), renderProcesses(snapshot.processes));
  updateChildren(getElement("cells"), renderCells(snapshot.cells, selection.cell));
  updateChildren(getElement("moves"), renderMoves(snapshot.list, selection.tenant));
  updateChildren(getElement("detail"), renderSelection(selection));
}

function renderSelection({ tenant, cell }) {
  tenantList.selectCell(cell, snapshot);
  if (cell !== null) return tenantList.renderTenants(snapshot.readOnly);
  if (tenant === null) return [createEmptyNote("Select a cell to see its tenants, or a move to see its progress.")];
  if (tenant !== snapshot.tenant) return [createEmptyNote("Loading the move…")];
  if (!snapshot.move) return [createEmptyNote(`Tenant ${tenant} has no move.`)];
  // An error concerns one move. An unknown outcome stays, because the command itself can have replaced that move.
  const { moveId, isPending, isUnknown } = commands.get(tenant) ?? {};
  if (moveId !== snapshot.move.id && !isPending && !isUnknown) commands.delete(tenant);
  const command = commands.get(tenant) ?? null;
  if (command) command.wasShown = true;
  return renderDetail(snapshot, command);
}

function scrollToSelection() {
  getElement("detail-title").scrollIntoView({ block: matchMedia("(max-width: 900px)").matches ? "start" : "nearest" });
}

function showConnection(state, text) {
  document.body.dataset.connection = state;
  if (getElement("connection").textContent !== text) getElement("connection").textContent = text;
}

function showStale(reason) {
  showConnection("stale", `${snapshot ? `No update since ${formatTime(snapshot.time)}` : "No connection"}: ${reason}`);
}

function showSignIn(message) {
  clearToken();
  refreshNumber++;
  snapshot = null;
  commands.clear();
  tenantList.selectCell(null);
  showConnection("", "");
  document.querySelector("dialog[open]")?.close();
  getElement("content").hidden = getElement("sign-out").hidden = true;
  getElement("sign-in").hidden = false;
  getElement("sign-in-error").textContent = message;
  getElement("token").focus();
}

async function handleAction(method, move) {
  const { tenant } = move;
  const subject = `${actions[method].label} of tenant ${tenant}`;
  const showCommand = (command) => {
    commands.set(tenant, { moveId: move.id, ...command });
    renderPage();
  };
  if (!(await confirmAction(actions[method], move))) return;
  const slowTimer = setTimeout(() => commands.get(tenant)?.isPending || showCommand({ isPending: true, message: `${subject}: waiting for the controller…` }), pollIntervalMilliseconds);
  try {
    await runAction(method, move, () => showCommand({ isPending: true, message: `${subject}: the response was lost. Checking the outcome…` }));
    commands.delete(tenant);
    // The action's button is about to disappear, and would take the focus with it.
    getElement("detail").focus({ preventScroll: true });
  } catch (error) {
    showCommand({ message: describeFailure(subject, error), isUnknown: error.code === "outcome_unknown" });
  } finally {
    clearTimeout(slowTimer);
  }
  await refreshPage();
}

async function handlePlanner(tenant, source) {
  const move = await openPlanner(snapshot.cells, tenant, source);
  if (move) location.hash = formatSelection({ tenant: move.tenant });
}

getElement("sign-in").addEventListener("submit", (event) => {
  event.preventDefault();
  storeToken(getElement("token").value.trim());
  getElement("token").value = "";
  refreshPage();
});
getElement("sign-out").addEventListener("click", () => showSignIn(""));
getElement("filter").addEventListener("input", refreshPage);
getElement("new-move").addEventListener("click", () => handlePlanner("", null));
getElement("detail").addEventListener("click", (event) => {
  const { method, order, tenant } = event.target.closest("button")?.dataset ?? {};
  if (method) handleAction(method, snapshot.move);
  if (order) tenantList.selectOrder(order);
  if (tenant !== undefined) handlePlanner(tenant, getSelection().cell ?? snapshot.move.owner);
});
// The first click of a double-click can put another button under the pointer.
document.addEventListener("click", (event) => {
  if (event.detail > 1 && event.target.closest("button")) {
    event.preventDefault();
    event.stopPropagation();
  }
}, { capture: true });
window.addEventListener("hashchange", () => {
  for (const [tenant, command] of commands) if (command.wasShown && !command.isPending) commands.delete(tenant);
  renderPage();
  getElement("detail").focus({ preventScroll: true });
  scrollToSelection();
  refreshPage();
});
document.addEventListener("visibilitychange", () => {
  if (!document.hidden && getToken() !== null) refreshPage();
});
refreshPage();
