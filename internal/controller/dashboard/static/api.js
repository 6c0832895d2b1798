// Calls the operator API with the Connect protocol. Its JSON omits zero values and encodes 64-bit integers as strings.

const tokenStorageKey = "cellshift-token";
const defaultTimeoutMilliseconds = 15_000;
const commandTimeoutMilliseconds = 30_000;
const retryDelayMilliseconds = 1000;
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

// Rejects with the code "unavailable" if no controller has answered, or if it has no quorum.
export async function callOperator(method, request = {}, timeoutMilliseconds = defaultTimeoutMilliseconds, headers = {}) {
  const response = await fetch(`cellshift.v1.OperatorService/${method}`, {
    method: "POST",
    headers: { ...headers, "Content-Type": "application/json", Authorization: encodeHeader(`Bearer ${getToken()}`) },
    body: JSON.stringify(request),
    signal: AbortSignal.timeout(timeoutMilliseconds),
  }).catch((error) => {
    throw new APIError("unavailable", error.name === "TimeoutError" ? "the controller did not answer in time" : "the controller is unreachable");
  });
  // A controller without a quorum answers in plain text, and a proxy in any format.
  if (response.headers.get("Content-Type")?.startsWith("text/plain")) throw new APIError("unavailable", (await response.text()).trim());
  const body = await response.json().catch(() => null);
  if (body !== null && response.ok) return body;
  if (typeof body?.code === "string") throw new APIError(body.code, body.message);
  throw new APIError("unavailable", `the response with HTTP status ${response.status} is incomplete, or not from a controller`);
}

// Sends a command that changes a move. After a lost response it calls onLostResponse and repeats the command with
// the same request ID, which a controller applies once. Rejects with the code "outcome_unknown" if no repetition is answered.
export async function sendCommand(method, request, onLostResponse) {
  const headers = { "Cellshift-Request-Id": crypto.getRandomValues(new Uint32Array(4)).join("-") };
  const deadline = Date.now() + commandTimeoutMilliseconds;
  for (;;) {
    try {
      return await callOperator(method, request, defaultTimeoutMilliseconds, headers);
    } catch (error) {
      if (error.code !== "unavailable") throw error;
      if (Date.now() > deadline) throw new APIError("outcome_unknown", error.message);
    }
    onLostResponse();
    await new Promise((resolve) => setTimeout(resolve, retryDelayMilliseconds));
  }
}

// subject names the command, as in "The start".
export const describeFailure = (subject, error) => error.code === "outcome_unknown"
  ? `${subject} got no response, and may have taken effect: ${error.message}. Check the tenant's move before you repeat it.`
  : `${subject} failed: ${error.message}`;

// Resolves to the tenant's latest move, or to undefined if it has none.
export async function findMove(tenant) {
  try {
    return (await callOperator("GetMove", { tenant })).move;
  } catch (error) {
    if (!["not_found", "invalid_argument"].includes(error.code)) throw error;
  }
}
