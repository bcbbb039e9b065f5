// The side of a device whose admin leaves: it consents to the successor, and keeps its key.

import { get, run } from "./api.js";
import { actions, cancel, confirmation, step } from "./flow.js";
import { banner, button, el, keyList, row, rows, steps, who, wholeKey } from "./parts.js";

// An invitation does not say whether it is for a rescue or a handover, so the person must.
export async function offerHandover(own, successor, ticket) {
  const { chains } = await get("explain", { key: own });
  const sponsors = chains.filter(({ live }) => live).map(({ links }) => links.at(-2)?.key);
  const leavers = [...new Set(sponsors)].filter((key) => key && key !== successor);
  const choice = (leaver) => [
    keyList([leaver]),
    button("link", "This admin is leaving…", () => askToHandOver(leaver, successor, ticket)),
  ];
  return (
    leavers.length > 0 &&
    el("section.card", el("p", "If your admin leaves on good terms, you need no rescue."), leavers.map(choice))
  );
}

const askToHandOver = (leaver, successor, ticket) =>
  step("Hand this device over?", () => [
    rows([row(who(leaver), "Leaves"), row(who(successor), "Takes over, and can then revoke this device")]),
    el("div.subject", el("strong", "The successor's key"), wholeKey(successor)),
    el("p", "This device keeps its key, and all those that it has added come along."),
    banner(
      "warn",
      "The one who leaves can still revoke them, for ever",
      "If they are not trusted, or their device is lost, stop here. Have them revoked, and get a rescue.",
    ),
    confirmation({
      statements: ["I trust both, and this key is the successor's. I cannot take this back."],
      verb: "Hand it over",
      work: (options) => run("hand_over", { ticket, leaver, ...options }).then(showConsented),
    }),
  ]);

const showConsented = () =>
  step("This device has agreed", () => [
    steps(
      "That reaches the successor as devices meet, and they accept it.",
      "Keep this device running, and let it meet others. It does the rest by itself.",
    ),
    actions(cancel("Done")),
  ]);
