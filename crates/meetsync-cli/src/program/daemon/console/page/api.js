// Calls to the device. The secret comes in the link's fragment, and is kept for this tab alone.

const GONE = "The device does not answer. See that `meetsync serve` runs, then run `meetsync console` for a new link.";

export function takeToken() {
  const token = location.hash.match(/^#token=([0-9a-f]+)$/)?.[1];
  if (!token) return;
  sessionStorage.setItem("token", token);
  history.replaceState(null, "", "#/");
}

async function call(path, options) {
  const headers = { authorization: `Bearer ${sessionStorage.getItem("token")}` };
  const response = await fetch(`/v1/${path}`, { ...options, headers }).catch(() => {
    throw new Error(GONE);
  });
  if (response.ok) return response;
  const { error } = await response.json();
  throw Object.assign(new Error(error.message), { code: error.code });
}

// A thief can sign a version so high that a JavaScript number would round it.
const exactVersions = (name, value, context) => (name === "version" && context?.source) || value;

async function json(response) {
  return JSON.parse(await (await response).text(), exactVersions);
}

export const get = (path, query = {}) => json(call(`${path}?${new URLSearchParams(query)}`));

export const post = (path, body) => json(call(path, { method: "POST", body: JSON.stringify(body) }));

// Calls `onChange` when events come, until the stream ends. `EventSource` cannot send the secret.
export async function follow(onChange) {
  const reader = (await call("events")).body.getReader();
  while (!(await reader.read()).done) onChange();
}
