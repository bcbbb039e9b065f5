// Calls to the device. The secret comes in the link's fragment, and is kept for this tab alone.

export const isOnPhone = location.protocol === "https:";

const GONE = isOnPhone
  ? "The device does not answer. See that this phone is on its Wi-Fi. If the link has ended, scan a new code on the device."
  : "The device does not answer. See that `meetsync serve` runs, then run `meetsync console` for a new link.";

const EXPIRED = isOnPhone
  ? "This link has expired. Scan a new code on the device."
  : "This link has expired. Run `meetsync console` for a new one.";

const SILENCE_MS = 5000;

let entered;
// The device closes the port then, which would look like any other silence.
let expiresAt = Infinity;
let isPaired = false;
let onPaired;
const paired = new Promise((resolve) => (onPaired = resolve));

// A phone's link holds a code, which gives the token once. Calls wait for that, and fail if it does.
export function takeToken() {
  const [, kind, secret] = location.hash.match(/^#(token|code)=([0-9a-f]+)$/) ?? [];
  if (!kind) return;
  history.replaceState(null, "", "#/");
  const given = kind === "token" ? { token: secret } : json(send("/console/enter", { method: "POST" }, secret));
  entered = Promise.resolve(given).then(({ token }) => sessionStorage.setItem("token", token));
}

// A call may take long, but a device that is frozen would leave it open for ever, and the page as it was.
async function whileAnswering(work) {
  const isDone = work.then(() => true);
  const pause = () => new Promise((resolve) => setTimeout(resolve, SILENCE_MS));
  const ping = () => fetch("/icon.svg", { cache: "no-store", signal: AbortSignal.timeout(SILENCE_MS) }).then(() => false);
  try {
    while (!(await Promise.race([isDone, pause()]))) await Promise.race([isDone, ping()]);
    return await work;
  } catch {
    throw Object.assign(new Error(Date.now() < expiresAt ? GONE : EXPIRED), { code: "gone" });
  }
}

async function send(path, options, secret) {
  const response = await whileAnswering(fetch(path, { ...options, headers: { authorization: `Bearer ${secret}` } }));
  if (response.ok) return response;
  const { error } = await whileAnswering(response.json());
  throw Object.assign(new Error(error.message), { code: error.code, stale: error.stale });
}

// A path is one of the API's, unless it begins with a slash.
async function call(path, options) {
  await entered;
  return send(path.startsWith("/") ? path : `/v1/${path}`, options, sessionStorage.getItem("token"));
}

// A thief can sign a version so high that a JavaScript number would round it.
const exactVersions = (name, value, context) => (name === "version" && context?.source) || value;

async function json(response) {
  return JSON.parse(await whileAnswering((await response).text()), exactVersions);
}

export const get = (path, query = {}) => json(call(`${path}?${new URLSearchParams(query)}`));

export const upload = (path, body) => json(call(path, { method: "POST", body }));

export const post = (path, body) => upload(path, JSON.stringify(body));

// What must be typed on the device before this page can do anything, if that is still to come.
export async function pairingDigits() {
  if (isPaired) return null;
  const askedAt = Date.now();
  const { digits, seconds_left } = await get("/console/link");
  [expiresAt, isPaired] = [askedAt + 1000 * seconds_left, !digits];
  if (isPaired) onPaired();
  return digits;
}

// Has the device run one of its commands.
export const run = (action, details) => post("/console/run", { action, ...details });

// Calls `onChange` when events come, until the stream ends. `EventSource` cannot send the secret.
export async function follow(onChange) {
  await paired;
  const reader = (await call("events")).body.getReader();
  while (!(await reader.read()).done) onChange();
}
