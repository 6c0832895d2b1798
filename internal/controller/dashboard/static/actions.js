// The operator's actions on a move.

import { isReplicating } from "./components.js";
import { formatPhase } from "./format.js";

// Keyed by API method. An action with describeEffect asks for confirmation.
export const actions = {
  PauseMove: { label: "Pause", isAvailable: (move) => isReplicating(move) && !move.paused },
  ResumeMove: { label: "Resume", isAvailable: (move) => isReplicating(move) && move.paused },
  CutoverMove: {
    label: "Cut over",
    className: "primary",
    isAvailable: (move) => formatPhase(move.phase) === "ready" && !move.paused && !move.cutoverRequested,
    describeEffect: (move) => `Writes pause briefly, and then ${move.target} owns the tenant.`,
  },
  AbortMove: {
    label: "Abort",
    className: "danger",
    isAvailable: isReplicating,
    describeEffect: (move) => `The tenant stays on ${move.source}, and the move to ${move.target} ends.`,
  },
  RevertMove: {
    label: "Revert",
    isAvailable: (move) => formatPhase(move.phase) === "moved",
    describeEffect: (move) => `The tenant moves back to ${move.source} with every write, after one more short pause.`,
  },
};

// Resolves to true if the user accepts. Escape counts as a refusal.
export function confirmAction(action, move) {
  const dialog = document.getElementById("confirmation");
  const acceptButton = document.getElementById("confirmation-accept");
  document.getElementById("confirmation-title").textContent = `${action.label}: tenant ${move.tenant}`;
  document.getElementById("confirmation-text").textContent = action.describeEffect(move);
  acceptButton.textContent = action.label;
  acceptButton.className = action.className ?? "primary";
  dialog.returnValue = "";
  dialog.showModal();
  return new Promise((resolve) => dialog.addEventListener("close", () => resolve(dialog.returnValue === "accept"), { once: true }));
}
