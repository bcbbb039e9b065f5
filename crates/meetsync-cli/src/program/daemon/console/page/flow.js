// Tasks of several steps. Each takes place in the dialog, which no refresh touches.

import { nameKeys } from "./names.js";
import { banner, button, el, present, sentence, whyStale } from "./parts.js";

const DOUBLE_TAP_MS = 400;

const dialog = document.querySelector("dialog");

export const close = () => dialog.close();

export const actions = (...buttons) => el("div.actions", buttons);

export const cancel = (text = "Cancel") => button("link", text, close);

export const failure = (title, error) => el("div", { role: "alert" }, banner("bad", title, sentence(error.message)));

// An answer that comes late must not fill the dialog for another step.
let latest;
dialog.addEventListener("close", () => {
  if (dialog.open) return;
  latest = undefined;
  dialog.replaceChildren();
});

// Shows a step, once `build` has made it. Nothing of the step before can be tapped meanwhile.
export async function step(title, build) {
  const own = (latest = {});
  const heading = () => el("h2", { id: "dialog-title", tabIndex: -1 }, title);
  dialog.replaceChildren(heading(), el("p.quiet", "One moment…"), actions(cancel()));
  if (!dialog.open) dialog.showModal();
  let content;
  try {
    content = await build();
  } catch (error) {
    content = [failure("This cannot be done", error), actions(cancel("Close"))];
  }
  const nodes = await nameKeys(present([heading(), content]));
  if (own !== latest) return;
  dialog.replaceChildren(...nodes);
  nodes[0].focus();
}

export const checkbox = (text, options = {}) =>
  el("label.consent", el("input", { type: "checkbox", ...options }), el("span", text));

// The last part of a step that signs. Its button wakes once every one of `statements` is ticked. If the device is
// stale, it says so and offers to call `work` again, with `even_if_stale`. If the answer is lost, `ifLost` looks the result
// up, and is true if it has moved on. It does so after later failures too, since the lost try may have gone through since.
export function confirmation({ statements = [], tone = "link", verb, work, ifLost }) {
  const ticks = present(statements).map((text) => checkbox(text, { onchange: wake }));
  const [outcome, go] = [el("div.outcome"), button(`${tone}.solid`, verb, sign)];
  let evenIfStale = false;
  let isBusy = false;
  let wasLost = false;
  function wake() {
    go.ariaBusy = isBusy;
    go.disabled = isBusy || ticks.some((tick) => !tick.control.checked);
  }
  // The button may appear under a finger that is tapping twice.
  function rest() {
    isBusy = true;
    wake();
    setTimeout(() => {
      isBusy = false;
      wake();
    }, DOUBLE_TAP_MS);
  }
  async function sign() {
    isBusy = true;
    wake();
    try {
      await work({ even_if_stale: evenIfStale });
    } catch (error) {
      const [isStale, isLost] = [error.code === "stale", error.code === "gone"];
      wasLost ||= isLost;
      if (wasLost && (await ifLost?.().catch(() => false))) return;
      const title = isLost ? "No answer came, so it may or may not have gone through" : "That did not go through";
      if (isStale) [evenIfStale, go.textContent] = [true, `${verb} anyway`];
      outcome.replaceChildren(
        ...(await nameKeys([isStale ? staleWarning(error) : failure(title, error)])),
      );
      go.scrollIntoView({ block: "nearest" });
    }
    rest();
  }
  rest();
  return [ticks, outcome, actions(cancel(), go)];
}

const staleWarning = ({ stale }) =>
  el(
    "div",
    { role: "alert" },
    banner("warn", "This device may have missed news", whyStale(stale), " Go on only if there is nobody to meet."),
  );
