// The operator's actions on a move.

import { callOperator, sendCommand } from "./api.js";
import { canPause, isReplicating } from "./components.js";
import { getElement, showDialog } from "./dom.js";
import { formatPhase } from "./format.js";

// Keyed by API method. An action with describeEffect asks for confirmation.
export const actions = {
  PauseMove: { label: "Pause", isAvailable: (move) => canPause(move) && !move.paused },
  ResumeMove: { label: "Resume", isAvailable: (move) => canPause(move) && move.paused },
  CutoverMove: {
    label: "Cut over",
    className: "primary",
    isAvailable: (move) => formatPhase(move.phase) === "ready" && !move.paused && !move.cutoverRequested,
    describeEffect: (move) => `Writes pause briefly, and then ${move.target} owns the tenant. This overrides every cutover window.`,
  },
  CancelCutover: { label: "Cancel cutover", isAvailable: (move) => isReplicating(move) && Boolean(move.cutoverRequested || move.options?.cutoverWindow) },
  AbortMove: {
    label: "Abort",
    className: "danger",
    isAvailable: isReplicating,
    describeEffect: (move) => `The tenant stays on ${move.source}, and the move to ${move.target} ends.`,
  },
  RevertMove: {
    label: "Revert",
    isAvailable: (move) => formatPhase(move.phase) === "moved" || (["aborted", "failed"].includes(formatPhase(move.phase)) && Boolean(move.isRevert && move.retainedCells?.includes(move.target))),
    describeEffect: (move) => `The tenant moves back to ${formatPhase(move.phase) === "moved" ? move.source : move.target} with every write, after one more short pause.`,
  },
  PurgeMove: {
    label: "Purge",
    className: "danger",
    isAvailable: (move) => ["moved", "done", "aborted", "failed"].includes(formatPhase(move.phase)) && move.retainedCells?.length > 0,
    describeEffect: (move) => `The old copy on ${move.retainedCells.join(", ")} is deleted once its audit has passed. After that, a move back copies everything again.`,
  },
};

// Resolves to true if the user accepts. Escape counts as a refusal.
export async function confirmAction(action, move) {
  if (!action.describeEffect) return true;
  const dialog = getElement("confirmation");
  const acceptButton = getElement("confirmation-accept");
  getElement("confirmation-title").textContent = `${action.label}: tenant ${move.tenant}`;
  getElement("confirmation-text").textContent = action.describeEffect(move);
  acceptButton.textContent = action.label;
  acceptButton.className = action.className ?? "primary";
  dialog.returnValue = "";
  await showDialog(dialog);
  return dialog.returnValue === "accept";
}

// Rejects with the reason if the action has failed. onLostResponse is that of sendCommand.
export async function runAction(method, move, onLostResponse) {
  // If the controller is unreachable, this fails before a command is sent, so the outcome is known.
  await callOperator("GetMove", { tenant: move.tenant });
  await sendCommand(method, { tenant: move.tenant, moveId: move.id }, onLostResponse);
}
