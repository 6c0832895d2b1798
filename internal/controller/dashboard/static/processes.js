// The controllers, movers and routers, with their versions.

import { createElement } from "./dom.js";
import { formatCount, formatTime } from "./format.js";

const maxNamedCount = 5;
const roles = [
  { role: "PROCESS_ROLE_CONTROLLER", title: "Controllers", absenceEffect: "" },
  { role: "PROCESS_ROLE_MOVER", title: "Movers", absenceEffect: "No move can continue." },
  { role: "PROCESS_ROLE_ROUTER", title: "Routers", absenceEffect: "Only direct connections are served." },
];

export const renderProcesses = (processes) => roles.map((role) => createRoleCard(role, processes.filter((process) => process.role === role.role)));

function createRoleCard({ title, absenceEffect }, processes) {
  const { up = [], down = [] } = Object.groupBy(processes, (process) => (process.state === "PROCESS_STATE_UP" ? "up" : "down"));
  const versions = [...Map.groupBy(up, (process) => process.version || "unknown version")].map(([version, members]) => `${formatCount(members.length)} × ${version}`);
  const downNames = down.slice(0, maxNamedCount).map((process) => `${process.name} since ${formatTime(process.lastContactTime)}`);
  if (down.length > maxNamedCount) downNames.push(`${formatCount(down.length - maxNamedCount)} more`);
  return createElement("div", { class: "card role", "data-key": title },
    createElement("div", { class: "title-row" },
      createElement("h3", {}, title),
      createElement("span", { class: `badge ${up.length > 0 && down.length === 0 ? "healthy" : "error"}` }, `${formatCount(up.length)} of ${formatCount(processes.length)} up`)),
    createElement("p", { class: "muted" }, versions.join(", ") || absenceEffect),
    down.length > 0 && createElement("p", { class: "error-text" }, `Down: ${downNames.join(", ")}`));
}
