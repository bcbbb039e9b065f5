// Shows the view that the address names (`#/key/…`), and keeps it current.

import { follow, get, takeToken } from "./api.js";
import { keyView } from "./key.js";
import { allConflicts, overview } from "./overview.js";
import { badge, headline, present, sentence, useNicknames } from "./parts.js";
import { search } from "./search.js";
import { teamView } from "./team.js";

const VIEWS = { key: keyView, team: teamView, search, conflicts: allConflicts };
// Meetings and the passing of time cause no events.
const REFRESH_MS = 5000;
// However thickly events come, the page asks no more often than this.
const SETTLE_MS = 300;

const [main, input, dialog, freshness] = ["main", "input", "dialog", "#freshness"].map((name) =>
  document.querySelector(name),
);

function route() {
  const [, name, argument] = location.hash.match(/^#\/(\w+)\/(.*)$/) ?? [];
  return Object.hasOwn(VIEWS, name) ? [VIEWS[name], decodeURIComponent(argument)] : [overview];
}

let latest;
let isLoading = false;

async function render() {
  const own = (latest = {});
  let content;
  let state = badge("bad", "No answer");
  isLoading = true;
  try {
    // A slip in the file of nicknames must not stand between an admin and a revocation.
    const [status, { names }] = await Promise.all([get("status"), get("names").catch(() => ({ names: {} }))]);
    useNicknames(names);
    state = status.stale ? badge("warn", "Stale") : badge("good", "Fresh");
    const [view, argument] = route();
    content = await view(argument, status);
  } catch (error) {
    content = headline("bad", "This cannot be shown", sentence(error.message));
  }
  if (own !== latest) return;
  isLoading = false;
  update(freshness, [state]);
  update(main, present([content]));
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
  dialog.close();
  render().then(() => scrollTo(0, 0));
}

function onTyping() {
  const text = input.value.trim();
  // A whole search is one step back, however many letters it has.
  history[route()[0] === search ? "replaceState" : "pushState"](
    null,
    "",
    text ? `#/search/${encodeURIComponent(text)}` : "#/",
  );
  render();
}

input.addEventListener("input", onTyping);
input.form.addEventListener("submit", (event) => {
  event.preventDefault();
  main.focus();
});
addEventListener("hashchange", navigate);
document.addEventListener("visibilitychange", refreshSoon);
setInterval(refreshSoon, REFRESH_MS);
navigate();
// When the stream ends, a refresh says why.
follow(refreshSoon).then(refreshSoon, refreshSoon);
