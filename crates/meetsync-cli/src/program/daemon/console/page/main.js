// Shows the view that the address names (`#/key/…`), and keeps it current.

import { follow, get, pairingDigits, takeToken } from "./api.js";
import { allConflicts, deviceView } from "./device.js";
import { fleetView } from "./fleet.js";
import { home } from "./home.js";
import { keyView } from "./key.js";
import { nameKeys } from "./names.js";
import { badge, button, headline, present, sentence } from "./parts.js";
import { pairingView } from "./phone.js";
import { scanAnything } from "./scan.js";
import { search } from "./search.js";
import { allTeams, teamView } from "./team.js";

const VIEWS = {
  key: keyView,
  team: teamView,
  teams: allTeams,
  fleet: fleetView,
  device: deviceView,
  search,
  conflicts: allConflicts,
};
// Meetings and the passing of time cause no events.
const REFRESH_MS = 5000;
// However thickly events come, the page asks no more often than this.
const SETTLE_MS = 300;

const [main, input, dialog, freshness] = ["main", "input", "dialog", "#freshness"].map((name) =>
  document.querySelector(name),
);

function route() {
  const [, name, argument] = location.hash.match(/^#\/(\w+)\/(.*)$/) ?? [];
  try {
    return Object.hasOwn(VIEWS, name) ? [VIEWS[name], decodeURIComponent(argument)] : [home];
  } catch {
    return [() => headline("plain", "No such page", "The address has a “%” that is out of place.")];
  }
}

let latest;
let isLoading = false;

async function render() {
  const own = (latest = {});
  let content;
  let state = badge("bad", "No answer");
  isLoading = true;
  try {
    const digits = await pairingDigits();
    if (digits) {
      [state, content] = [badge("plain", "Not paired"), pairingView(digits)];
      refreshSoon();
    } else {
      const status = await get("status");
      state = stateBadge(status);
      const [view, argument] = route();
      content = await nameKeys(present([await view(argument, status)]));
    }
  } catch (error) {
    content = [
      headline("bad", "This cannot be shown", sentence(error.message)),
      // A damaged store still takes revocations.
      error.code === "damaged" && button("link", "Scan a code", scanAnything),
    ];
  }
  if (own !== latest) return;
  isLoading = false;
  update(freshness, [state]);
  update(main, present([content]));
}

function stateBadge({ standing, stale, partly_stale, answers_own_team }) {
  if (standing !== "trusted") return badge("bad", "Not trusted");
  const isBehind = stale || (partly_stale && (partly_stale.reason !== "not_kept" || !answers_own_team));
  return isBehind ? badge("warn", stale ? "Stale" : "Partly stale") : badge("good", "Fresh");
}

// Leaves alone what has not changed, so that focus and selected text survive a refresh.
function update(parent, fresh) {
  const old = [...parent.childNodes];
  if (old.length !== fresh.length) return parent.replaceChildren(...fresh);
  old.forEach((node, index) => node.isEqualNode(fresh[index]) || node.replaceWith(fresh[index]));
}

let refreshTimer;

function refreshSoon() {
  refreshTimer ??= setTimeout(() => {
    refreshTimer = undefined;
    if (isLoading) refreshSoon();
    else if (!document.hidden) render();
  }, SETTLE_MS);
}

function navigate() {
  takeToken();
  const [view, argument] = route();
  input.value = view === search ? argument : "";
  input.form.hidden = view !== search;
  if (view === search) input.focus();
  for (const tab of document.querySelectorAll("nav a")) {
    const isCurrent = tab.hash === "#/" ? view === home : location.hash.startsWith(tab.hash);
    tab.ariaCurrent = isCurrent ? "page" : null;
  }
  dialog.close();
  render().then(() => scrollTo(0, 0));
}

function onTyping() {
  // A whole search is one step back, however many letters it has.
  history.replaceState(null, "", `#/search/${encodeURIComponent(input.value.trim())}`);
  render();
}

input.addEventListener("input", onTyping);
input.form.addEventListener("submit", (event) => {
  event.preventDefault();
  main.focus();
});
addEventListener("hashchange", navigate);
document.addEventListener("visibilitychange", refreshSoon);
dialog.addEventListener("close", refreshSoon);
setInterval(refreshSoon, REFRESH_MS);
navigate();
// A browser opens only six connections to the device, so one tab holds the stream and tells the others.
const tabs = Object.assign(new BroadcastChannel("events"), { onmessage: refreshSoon });
function onEvents() {
  tabs.postMessage(null);
  refreshSoon();
}
// When the stream ends, a refresh says why.
navigator.locks.request("events", () => follow(onEvents)).then(refreshSoon, refreshSoon);
