// Formats API values. Each function accepts a number, a numeric string or undefined, which means zero.

export const toNumber = (value) => Number(value ?? 0);

export const formatCount = (value) => Math.round(toNumber(value)).toLocaleString("en-US");

export function formatBytes(value) {
  const units = ["B", "KiB", "MiB", "GiB", "TiB"];
  const byteCount = toNumber(value);
  const exponent = Math.min(Math.floor(Math.log2(Math.max(byteCount, 1)) / 10), units.length - 1);
  const scaled = byteCount / 1024 ** exponent;
  return `${Number(scaled.toFixed(scaled < 10 ? 1 : 0))} ${units[exponent]}`;
}

export function formatMilliseconds(value) {
  const milliseconds = toNumber(value);
  if (milliseconds < 1000) return `${Number(milliseconds.toFixed(milliseconds < 10 ? 1 : 0))} ms`;
  if (milliseconds < 60_000) return `${Number((milliseconds / 1000).toFixed(1))} s`;
  const seconds = Math.round(milliseconds / 1000);
  if (seconds < 3600) return `${Math.floor(seconds / 60)} min ${seconds % 60} s`;
  return `${Math.floor(seconds / 3600)} h ${Math.floor(seconds / 60) % 60} min`;
}

export const formatTime = (timestamp) => new Date(timestamp).toLocaleTimeString("en-GB", { timeZoneName: "short" });

export const formatDateTime = (timestamp) =>
  new Date(timestamp).toLocaleString("en-GB", { day: "numeric", month: "short", year: "numeric", hour: "2-digit", minute: "2-digit", timeZoneName: "short" });

// Returns "copying" for "PHASE_COPYING".
export const formatPhase = (phase) => String(phase ?? "").replace("PHASE_", "").toLowerCase();
