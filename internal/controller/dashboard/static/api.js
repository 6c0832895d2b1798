// Calls the operator API with the Connect protocol. Its JSON omits zero values and encodes 64-bit integers as strings.

const tokenStorageKey = "cellshift-token";
const requestTimeoutMilliseconds = 15_000;

export class APIError extends Error {
  constructor(code, message) {
    super(message);
    this.code = code;
  }
}

export const getToken = () => sessionStorage.getItem(tokenStorageKey);
export const storeToken = (token) => sessionStorage.setItem(tokenStorageKey, token);
export const clearToken = () => sessionStorage.removeItem(tokenStorageKey);

export async function callOperator(method, request = {}) {
  const response = await fetch(`cellshift.v1.OperatorService/${method}`, {
    method: "POST",
    headers: { "Content-Type": "application/json", Authorization: `Bearer ${getToken()}` },
    body: JSON.stringify(request),
    signal: AbortSignal.timeout(requestTimeoutMilliseconds),
  });
  if (response.ok) return response.json();
  // A proxy's error page is not JSON.
  const error = await response.json().catch(() => ({}));
  throw new APIError(error.code ?? "unknown", error.message ?? `HTTP status ${response.status}`);
}
