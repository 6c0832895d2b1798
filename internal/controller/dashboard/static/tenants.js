// The tenants that fill a cell.

import { callOperator, longTimeoutMilliseconds } from "./api.js";
import { createEmptyNote, createNotice, createPhaseBadge, createTable, isReplicating } from "./components.js";
import { createElement } from "./dom.js";
import { formatBytes, formatCount, formatTime } from "./format.js";
import { formatSelection } from "./selection.js";

const maxTenantCount = 100;
const orderLabels = { LOAD_METRIC_SIZE: "Largest", LOAD_METRIC_WRITES: "Busiest" };

// An estimate samples the cell's tables, so the list is loaded on request and not polled.
export class TenantList {
  #onChange;
  // {cell, order}, and after the response {tenants, warnings, time} or {error}.
  #state = { cell: null };

  constructor(onChange) {
    this.#onChange = onChange;
  }

  selectCell(cell) {
    if (cell === this.#state.cell) return;
    this.#state = { cell };
    if (cell !== null) this.loadTenants("LOAD_METRIC_SIZE");
  }

  async loadTenants(order) {
    const state = (this.#state = { cell: this.#state.cell, order });
    try {
      const { tenants = [], warnings } = await callOperator("ListTenants", { cell: state.cell, order, limit: maxTenantCount }, longTimeoutMilliseconds);
      Object.assign(state, { tenants, warnings, time: Date.now() });
    } catch (error) {
      state.error = error.message;
    }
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
      tenants?.length > 0 && createTable("tenants", ["Tenant", "Size", "Rows", "Writes/s", "Latest move", ""], tenants.map((tenant) => createRow(tenant, isReadOnly))),
    ].filter(Boolean);
  }
}

function createRow(tenant, isReadOnly) {
  const key = tenant.route.tenant;
  return [
    createElement("bdi", { class: "tenant" }, key),
    formatBytes(tenant.sizeBytes),
    formatCount(tenant.rows),
    formatCount(tenant.writesPerSecond),
    tenant.phase && createElement("a", { href: formatSelection({ tenant: key }) }, createPhaseBadge(tenant)),
    !isReadOnly && !isReplicating(tenant) && createElement("button", { type: "button", "data-tenant": key, "aria-label": `Move tenant ${key}` }, "Move…"),
  ];
}
