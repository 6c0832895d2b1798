// Signs in, polls the operator API and renders the page.

import { actions, confirmAction } from "./actions.js";
import { callOperator, clearToken, getToken, storeToken } from "./api.js";
import { renderCells } from "./cells.js";
import { createEmptyNote } from "./components.js";
import { renderDetail } from "./detail.js";
import { updateChildren } from "./dom.js";
import { formatTime } from "./format.js";
import { groupMoves, renderMoves } from "./moves.js";

const pollIntervalMilliseconds = 1000;
const maxRecentMoves = 500;

const getElement = (id) => document.getElementById(id);
const getSelectedTenant = () => new URLSearchParams(location.hash.slice(1)).get("tenant");

// The data of the last successful refresh: {cells, moves, move, samples, time}.
let snapshot = null;
let actionError = "";
let pollTimer;
// Incremented by each refresh and sign-out, so that a late response is discarded.
let refreshNumber = 0;

async function loadSelectedMove(tenant) {
  if (tenant === null) return {};
  try {
    const [{ move }, { samples = [] }] = await Promise.all([callOperator("GetMove", { tenant }), callOperator("GetMoveHistory", { tenant })]);
    return { move, samples };
  } catch (error) {
    if (["not_found", "invalid_argument"].includes(error.code)) return {};
    throw error;
  }
}

async function loadSnapshot() {
  const [{ cells = [] }, active, recent] = await Promise.all([
    callOperator("ListCells"),
    callOperator("ListMoves", { activeOnly: true }),
    callOperator("ListMoves", { limit: maxRecentMoves }),
  ]);
  const moveByTenant = new Map([...(active.moves ?? []), ...(recent.moves ?? [])].map((move) => [move.tenant, move]));
  const moves = [...moveByTenant.values()].sort((a, b) => Date.parse(a.createTime) - Date.parse(b.createTime));
  if (getSelectedTenant() === null && moves.length > 0) {
    // Recording the default selection keeps it from changing under the user's pointer.
    history.replaceState(null, "", `#${new URLSearchParams({ tenant: groupMoves(moves)[0].moves[0].tenant })}`);
  }
  return { cells, moves, ...(await loadSelectedMove(getSelectedTenant())), time: Date.now() };
}

async function refreshPage() {
  clearTimeout(pollTimer);
  const number = ++refreshNumber;
  if (getToken() === null) return showSignIn("");
  try {
    const loaded = await loadSnapshot();
    if (number !== refreshNumber) return;
    snapshot = loaded;
    showConnection("live", "Live");
    renderPage();
  } catch (error) {
    if (number !== refreshNumber) return;
    if (error.code === "unauthenticated") return showSignIn(`The controller did not accept the sign-in: ${error.message}`);
    showConnection("stale", `${snapshot ? `No update since ${formatTime(snapshot.time)}` : "No connection"}: ${error.message}`);
  }
  if (!document.hidden) pollTimer = setTimeout(refreshPage, pollIntervalMilliseconds);
}

function renderPage() {
  getElement("sign-in").hidden = true;
  getElement("content").hidden = getElement("sign-out").hidden = false;
  updateChildren(getElement("cells"), renderCells(snapshot.cells));
  updateChildren(getElement("moves"), renderMoves(snapshot.moves, getElement("filter").value.trim(), snapshot.move?.tenant));
  updateChildren(getElement("detail"),
    snapshot.move ? renderDetail(snapshot.move, snapshot.samples, actionError) : [createEmptyNote("Select a move to see its progress.")]);
}

function showConnection(state, text) {
  document.body.dataset.connection = state;
  if (getElement("connection").textContent !== text) getElement("connection").textContent = text;
}

function showSignIn(message) {
  clearToken();
  refreshNumber++;
  snapshot = null;
  actionError = "";
  showConnection("", "");
  getElement("content").hidden = getElement("sign-out").hidden = true;
  getElement("sign-in").hidden = false;
  getElement("sign-in-error").textContent = message;
  getElement("token").focus();
}

async function runAction(method, move) {
  const action = actions[method];
  if (action.describeEffect && !(await confirmAction(action, move))) return;
  try {
    // The API acts on a tenant's latest move, which can change while the dialog is open.
    const { move: latest } = await callOperator("GetMove", { tenant: move.tenant });
    if (latest.id !== move.id) throw new Error("a newer move of this tenant has started");
    await callOperator(method, { tenant: move.tenant });
    actionError = "";
  } catch (error) {
    actionError = `${action.label} failed: ${error.message}`;
  }
  await refreshPage();
}

getElement("sign-in").addEventListener("submit", (event) => {
  event.preventDefault();
  storeToken(getElement("token").value.trim());
  getElement("token").value = "";
  refreshPage();
});
getElement("sign-out").addEventListener("click", () => showSignIn(""));
getElement("filter").addEventListener("input", renderPage);
getElement("detail").addEventListener("click", (event) => {
  const method = event.target.closest("button")?.dataset.method;
  if (method) runAction(method, snapshot.move);
});
window.addEventListener("hashchange", () => {
  actionError = "";
  refreshPage();
});
document.addEventListener("visibilitychange", () => {
  if (!document.hidden && getToken() !== null) refreshPage();
});
refreshPage();
