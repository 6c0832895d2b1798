// The tenants that fill a cell.

import { callOperator, longTimeoutMilliseconds } from "./api.js";
import { createEmptyNote, createNotice, createPhaseBadge, createTable, isReplicating, unknownValue } from "./components.js";
import { createElement } from "./dom.js";
import { formatBytes, formatCount, formatTime, toNumber } from "./format.js";
import { formatSelection } from "./selection.js";

const maxTenantCount = 100;
const orderLabels = { LOAD_METRIC_SIZE: "Largest", LOAD_METRIC_WRITES: "Busiest" };
// A list is loaded again after dutyFactor times its own duration, within these bounds.
const dutyFactor = 5;
const minReloadMilliseconds = 1000;
const maxReloadMilliseconds = 30_000;

// An estimate samples the cell's tables, so the list is loaded only after a change or a failure, and not polled.
export class TenantList {
  #onChange;
  // {cell, order, version}, and after a response {tenants, warnings, time} or {error}. nextLoadTime is undefined during a request.
  #state = { cell: null };

  constructor(onChange) {
    this.#onChange = onChange;
  }

  // snapshot has the fleet's cells and the list of moves.
  selectCell(cell, snapshot) {
    if (cell !== this.#state.cell) this.#state = { cell, order: "LOAD_METRIC_SIZE", nextLoadTime: 0 };
    if (cell === null) return;
    const state = this.#state;
    const version = getCellVersion(cell, snapshot);
    if (Date.now() >= state.nextLoadTime && (version !== state.version || state.error || state.warnings)) this.#loadTenants(state, version);
  }

  selectOrder(order) {
    this.#state = { cell: this.#state.cell, order, nextLoadTime: 0 };
    this.#onChange();
  }

  async #loadTenants(state, version) {
    const startTime = Date.now();
    Object.assign(state, { version, nextLoadTime: undefined });
    try {
      const { tenants = [], warnings } = await callOperator("ListTenants", { cell: state.cell, order: state.order, limit: maxTenantCount }, longTimeoutMilliseconds);
      Object.assign(state, { tenants, warnings, time: Date.now(), error: undefined });
    } catch (error) {
      state.error = error.message;
    }
    state.nextLoadTime = Date.now() + Math.min(Math.max(dutyFactor * (Date.now() - startTime), minReloadMilliseconds), maxReloadMilliseconds);
    this.#onChange();
  }

  renderTenants(isReadOnly) {
    const { cell, order, tenants, warnings = [], time, error } = this.#state;
    return [
      createElement("div", { class: "heading", "data-key": `cell ${cell}` },
        createElement("div", {},
          createElement("h3", {}, `Tenants of ${cell}`),
          time && createElement("p", { class: "muted" }, `At most ${maxTenantCount}, estimated from a sample at ${formatTime(time)}`)),
        createElement("div", { class: "actions" }, Object.entries(orderLabels).map(([metric, label]) =>
          createElement("button", { type: "button", "data-order": metric, "aria-pressed": String(metric === order) }, label)))),
      ...warnings.map((warning) => createNotice("", warning)),
      error && createNotice("error", error),
      !error && !tenants && createEmptyNote("Sampling the cell…"),
      tenants?.length === 0 && createEmptyNote("The cell has no tenants."),
      tenants?.length > 0 && createTable("tenants", ["Tenant", "Size", "Rows", "Writes/s", "Latest move", ""], tenants.map((tenant) => createRow(tenant, warnings.length === 0, isReadOnly))),
    ].filter(Boolean);
  }
}

// Returns a string that changes with the cell's tenants, their moves and the cell's availability.
function getCellVersion(name, { cells, list }) {
  const { tenantCount, outgoingMoves, incomingMoves, oldCopyTenants, reachable } = cells.find((cell) => cell.name === name) ?? {};
  const phases = list.moves.filter((move) => move.owner === name).map((move) => [move.id, move.phase, move.paused]);
  return JSON.stringify([tenantCount, outgoingMoves, incomingMoves, oldCopyTenants, reachable, phases]);
}

function createRow(tenant, hasEstimates, isReadOnly) {
  const key = tenant.route.tenant;
  const isBelowResolution = toNumber(tenant.sizeBytes) < toNumber(tenant.sizeResolutionBytes);
  const sizes = isBelowResolution ? [`under ${formatBytes(tenant.sizeResolutionBytes)}`, unknownValue] : [formatBytes(tenant.sizeBytes), formatCount(tenant.rows)];
  return [
    createElement("bdi", { class: "tenant", title: key }, key),
    ...[...sizes, formatCount(tenant.writesPerSecond)].map((text) => (hasEstimates ? text : unknownValue)),
    tenant.phase && createElement("a", { href: formatSelection({ tenant: key }) }, createPhaseBadge(tenant)),
    !isReadOnly && !isReplicating(tenant) && createElement("button", { type: "button", "data-tenant": key, "aria-label": `Move tenant ${key}` }, "Move…"),
  ];
}
