// The pieces that the views share. All that comes from the device goes in as text, never as markup.

// `el("p.quiet", {title: "…"}, "text", child)`. Lists are flattened, and false or missing children left out.
export function el(selector, ...content) {
  const [tag, ...classes] = selector.split(".");
  const node = document.createElement(tag);
  if (classes.length) node.className = classes.join(" ");
  if (content[0]?.constructor === Object) Object.assign(node, content.shift());
  node.append(...present(content));
  return node;
}

export const present = (content) => content.flat(Infinity).filter(Boolean);

export const card = (title, ...content) => el("section.card", el("h2", title), content);

export const columns = (...sides) =>
  el(
    "div.columns",
    sides.map((side) => el("div.column", side)),
  );

export const badge = (tone, text) => el(`span.badge.${tone}`, text);

export const banner = (tone, title, ...text) => el(`section.banner.${tone}`, el("h2", title), el("p", text));

// A banner that is the subject of its page.
export const headline = (tone, title, ...text) => el(`section.banner.${tone}`, el("h1", title), el("p", text));

export const row = (main, detail, side) => el("li", el("div", main, detail && el("small", detail)), side);

export const rows = (items, ifNone) => (items.length ? el("ul.rows", items) : ifNone && el("p.quiet", ifNone));

export const figures = (pairs) =>
  el(
    "dl.figures",
    Object.entries(pairs).map(([name, value]) => el("div", el("dt", name), el("dd", value))),
  );

export const short = (key) => key.slice(0, 8);

// See names.js.
export const who = (key) => el("span.who", { title: key }, el("span.key", short(key)));

export const keyLink = (key) => el("a.name", { href: `#/key/${key}` }, who(key));

export const keyLinks = (keys) => keys.map((key, index) => [index > 0 && ", ", keyLink(key)]);

export const keyList = (keys) => rows(keys.map((key) => row(who(key))));

export const teamLink = (team) => el("a", { href: `#/team/${team}` }, scopeName(team));

// In groups, for comparing with another screen. Copied, it is still one word.
export const wholeKey = (key) =>
  el(
    "code.whole-key",
    key.match(/.{8}/g).map((group) => el("span", group)),
  );

const WITNESS = "a trusted device that is confirmed";

export function whyStale({ reason, seconds, subtree, branch, witness, key, signer, peer, team, version }) {
  switch (reason) {
    case "not_caught_up":
      return `It has not caught up yet. Let it finish a meeting with ${WITNESS}, or provision it from a snapshot.`;
    case "just_started":
      return `No meeting has counted since it started or its store was rewritten. Bring it near ${WITNESS}.`;
    case "expired":
      return `The last meeting that counted was ${duration(seconds)} ago. Bring it near ${WITNESS}.`;
    case "excluded":
      return "Its own key is revoked or cut off, so no device will meet it. Have a trusted admin rescue it.";
    case "no_members_secret":
      return "It does not have the members’ secret, so it might not be told that a key is revoked. Accept its welcome, or bring it near the device that enrolled it.";
    case "no_recent_news":
      return [
        seconds === null
          ? "It demands a recent bulletin, and none clears this key."
          : `The last bulletin that clears this key is ${duration(seconds)} old, which is more than it allows.`,
        " Bring it near a device that has lately heard from the key’s coordinator. If that does not help, check the date on both.",
      ];
    case "not_kept":
      return "It keeps only some scopes. Of other teams, it answers only for those on their rosters, and not during a conflict. For the rest, and for a key that is unknown or cut off, ask a whole device. After meeting a device of release 0.2.0, or one with too many teams to list, it answers for other teams only once it has met an upgraded device that keeps and lists them.";
    case "witness_untrusted":
      return ["It agreed on this with ", keyLink(witness), `, which is no longer trusted. Bring it near ${WITNESS}.`];
    case "revocation_declined":
      return [
        "Its disk was too full to store a revocation, which may be that of ",
        keyLink(key),
        ". Free some space, and bring it near a device that has the revocation. If this stays, too many came at once: run meetsync declare-current --handed-in-again once it has them.",
      ];
    case "no_room":
      if (!subtree) return "Its disk is too full to take a fact that could change this answer. Free some space. If it shows room, it has failed or is over a quota: mend that, and then meet a peer.";
      return [
        "The subtree of ",
        keyLink(subtree),
        " has no room for a fact that could change this answer. Have its sponsor raise its allowance, or revoke the stolen key that filled it. If that key is revoked already, compact this device.",
      ];
    case "fact_awaited":
      if (typeof team === "string") {
        return [
          `It lacks version ${version} of the roster of “${team}”, which `,
          keyLink(signer),
          ` signed, and which was lost from its store or found no room. Bring it near a device that has the fact, or have an admin sign a version above ${version}. If nobody can, wait for one period with room, and then run meetsync declare-current --handed-in-again. That allows any member whom the lost roster removed.`,
        ];
      }
      return [
        "It had no room for a roster or an enrollment that ",
        keyLink(signer),
        " signed, or for rosters or revocations below that key, or damage has left only a trace of such a roster. If that key’s allowance is used up, have its sponsor raise it or revoke the key. Then bring it near a device that has the fact, and each device that brought rosters while there was no room. Otherwise this ends after one period with room. It does not give up rosters or revocations that it has seen: if this stays, rescue that key under a fresh one, or import them all and run meetsync declare-current --handed-in-again.",
      ];
    case "facts_missed":
      if (!peer) return `Its disk has lost or declined facts that it cannot name, and that could change any team. If an import has failed, repeat it. ${HOW_A_GAP_ENDS}`;
      return [
        "Its disk was full or failed in a meeting with ",
        keyLink(peer),
        `, which then held back facts that could change any team. Bring the two together, once both have room and that device is confirmed and has lost nothing. ${HOW_A_GAP_ENDS}`,
      ];
    case "enrolled_since":
      return [
        "The enrollment of ",
        keyLink(key),
        ` came after its last meeting, so nobody has said whether that key is revoked. Bring it near ${WITNESS}.`,
      ];
    case "unconfirmed":
      return ["It has only the word of ", keyLink(branch), `, or of keys below it, that this key is not revoked. ${HOW_TO_CONFIRM}`];
    default:
      return [
        "No recent meeting has settled ",
        subtree ? ["the subtree of ", keyLink(subtree)] : "all that this rests on",
        `. Let it finish a meeting with ${WITNESS} and keeps that scope, and look for an allowance warning under “This device”.`,
      ];
  }
}

export const HOW_A_GAP_ENDS =
  "Otherwise this ends with the first meeting after one period with room. To end it sooner, give it all that a well-informed device holds, and run meetsync declare-current --handed-in-again.";
export const HOW_TO_CONFIRM =
  "Let it meet a confirmed device outside that branch, which after a wipe, damage or a restore must keep every scope that this one does. If none helps: after a wipe, damage or a restore, provision it from a snapshot; if it was only booted or moved, run “meetsync declare-current”.";

export const staleNote = ({ stale }) =>
  stale && banner("warn", "This may be out of date", "This device would not answer for it. ", whyStale(stale));

const GAPS = {
  not_kept: "keeps only some scopes",
  not_caught_up: "has not caught up",
  behind: "is stale, or knows that it lacks facts",
  cut_off: "may lack what a revoked admin has signed, or what a compaction or repair has dropped",
};

// Goes with a list of `what` the device holds.
export const gapNote = ({ gap }, what) =>
  gap && el("p.quiet", `Another device may list more ${what}, since this one ${GAPS[gap]}.`);

export const STANDINGS = {
  trusted: ["good", "Trusted"],
  revoked: ["bad", "Revoked"],
  cut_off: ["warn", "Cut off"],
  unknown: ["plain", "Unknown"],
};

export const standingBadge = (standing) => badge(...STANDINGS[standing]);

export const scopeName = (scope) => scope || "the whole network";

// Whether `path` is `scope` or lies below it.
export const holds = (scope, path) => !scope || path === scope || path.startsWith(`${scope}/`);

// Those without a label come last.
export const byLabel = (devices) =>
  [...devices].sort((a, b) => !a.label - !b.label || (a.label ?? "").localeCompare(b.label ?? ""));

export const keyRow = ({ key, standing }, detail) =>
  row(keyLink(key), detail, standing !== "trusted" && standingBadge(standing));

export const button = (kind, text, onclick) => el(`button.${kind}`, { type: "button", onclick }, text);

export const steps = (...texts) => el("ol.steps", present([texts.map((text) => text && el("li", text))]));

export const capital = (text) => text[0].toUpperCase() + text.slice(1);

// The device's messages put commands in backticks.
export const sentence = (message) =>
  capital(message)
    .replace(/[^.]$/, "$&.")
    .split("`")
    .map((part, index) => (index % 2 ? el("code", part) : part));

export const number = (value) => value.toLocaleString("en");

export const count = (value, noun) => `${number(value)} ${noun}${value === 1 ? "" : "s"}`;

export function bytes(value) {
  const [unit, size] = value >= 1e6 ? ["MB", 1e6] : ["kB", 1e3];
  return `${(value / size).toLocaleString("en", { maximumFractionDigits: 1 })}\u00a0${unit}`;
}

export const date = (seconds) => new Date(seconds * 1000).toLocaleDateString("en-GB", { dateStyle: "medium" });

export const moment = (seconds) =>
  new Date(seconds * 1000).toLocaleString("en-GB", { dateStyle: "medium", timeStyle: "short" });

export function duration(seconds) {
  const units = [
    ["day", 86400],
    ["hour", 3600],
    ["minute", 60],
  ];
  const [unit, size] = units.find(([, size]) => seconds >= 2 * size) ?? ["second", 1];
  return count(Math.floor(seconds / size), unit);
}

export const age = (seconds) => (seconds < 120 ? "just now" : `${duration(seconds)} ago`);

export const ago = (time) => age(Date.now() / 1000 - time);
