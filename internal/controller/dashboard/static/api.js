// Calls the operator API with the Connect protocol. Its JSON omits zero values and encodes 64-bit integers as strings.

const tokenStorageKey = "cellshift-token";
const defaultTimeoutMilliseconds = 15_000;
// For the methods that read a cell's tables.
export const longTimeoutMilliseconds = 600_000;

export class APIError extends Error {
  constructor(code, message) {
    super(message);
    this.code = code;
  }
}

export const getToken = () => sessionStorage.getItem(tokenStorageKey);
export const storeToken = (token) => sessionStorage.setItem(tokenStorageKey, token);
export const clearToken = () => sessionStorage.removeItem(tokenStorageKey);

// A header value is a string of bytes.
const encodeHeader = (text) => String.fromCharCode(...new TextEncoder().encode(text));

export async function callOperator(method, request = {}, timeoutMilliseconds = defaultTimeoutMilliseconds) {
  const response = await fetch(`cellshift.v1.OperatorService/${method}`, {
    method: "POST",
    headers: { "Content-Type": "application/json", Authorization: encodeHeader(`Bearer ${getToken()}`) },
    body: JSON.stringify(request),
    signal: AbortSignal.timeout(timeoutMilliseconds),
  }).catch((error) => {
    throw new APIError("unavailable", error.name === "TimeoutError" ? "the controller did not answer in time" : "the controller is unreachable");
  });
  if (response.ok) return response.json();
  // A controller without a quorum answers in plain text, and a proxy in HTML.
  if (response.headers.get("Content-Type")?.startsWith("text/plain")) throw new APIError("unavailable", (await response.text()).trim());
  const error = await response.json().catch(() => ({}));
  throw new APIError(error.code ?? "unknown", error.message ?? `HTTP status ${response.status}`);
}

// Resolves to the tenant's latest move, or to undefined if it has none.
export async function findMove(tenant) {
  try {
    return (await callOperator("GetMove", { tenant })).move;
  } catch (error) {
    if (!["not_found", "invalid_argument"].includes(error.code)) throw error;
  }
}
