// After a revocation: whom it has reached, and carrying it on as a QR code.

import { get, post, run } from "./api.js";
import { actions, cancel, close, confirmation, step } from "./flow.js";
import { summaries } from "./names.js";
import { age, badge, banner, button, card, count, el, keyLink, keyList, number, row, rows, steps, who } from "./parts.js";
import { showTicket } from "./qr.js";
import { askToRevoke, whatFalls } from "./revoke.js";

const PEERS_SHOWN = 30;
const CARDS_SHOWN = 6;
// Of the shortest revocations.
const MOST_IN_CODE = 7;
const LATEST_BYTES = 65536;

const firstOf = (peers, toRow) => [
  rows(peers.slice(0, PEERS_SHOWN).map(toRow)),
  peers.length > PEERS_SHOWN && el("p.quiet", `… and ${number(peers.length - PEERS_SHOWN)} more`),
];

// Those that have reached every teammate are on their keys' pages.
export function reachCards(revocations) {
  const open = revocations.filter(({ yet_to_meet, reached }, index) => index === 0 || yet_to_meet.length || !reached.length);
  const keys = open.map(({ key }) => key);
  return [
    open.length > 1 &&
      card(
        `${count(open.length, "revocation")} to pass on`,
        button("link", "Show them all as a QR code", () => showAll(keys)),
      ),
    open.slice(0, CARDS_SHOWN).map(reachCard),
    open.length > CARDS_SHOWN && card("Revoked earlier", rows(keys.slice(CARDS_SHOWN).map((key) => row(keyLink(key))))),
  ];
}

export function reachCard({ key, reached, unmet_signer, yet_to_meet, cut_off }) {
  const hasIt = ({ key, age_seconds }) => row(keyLink(key), `Met ${age(age_seconds)}`, badge("good", "Knows"));
  return el(
    "section.card.reach",
    el("div.title", el("h2", "Revoked: ", keyLink(key))),
    yet_to_meet.length
      ? [
          el("h3", `${count(yet_to_meet.length, "teammate")} yet to meet`),
          el("p.quiet", "They may still trust the revoked device. Get on the same hotspot as them."),
          firstOf(yet_to_meet, (key) => row(keyLink(key), undefined, badge("warn", "Not met"))),
        ]
      : !cut_off.length && el("p", "No teammate is left to meet."),
    cut_off.length > 0 && [
      el("h3", `${count(cut_off.length, "teammate")} cut off with it, and not rescued yet`),
      el(
        "p.quiet",
        "Each trusts the revoked device until it hears the news, and then needs a rescue. This page cannot tell which have heard.",
      ),
    ],
    el(
      "h3",
      reached.length
        ? `It has reached ${count(reached.length, "device")}`
        : unmet_signer
          ? "No meeting has shown who else has it"
          : "Nobody else is known to have the news yet",
    ),
    firstOf(reached, hasIt),
    unmet_signer && el("p", "Its signer ", keyLink(unmet_signer), " has it too, unless that was on paper, for later."),
    el("small", "This counts only this device's own meetings. Others pass the news on too."),
    button("link", "Show it as a QR code", () => showBundle(key)),
  );
}

const earlierKeysWarning = () =>
  banner("bad", "It had earlier keys, which are not revoked", "A backup may hold them, so have them revoked too.");

// A device that has just moved is still known by its old key.
async function laterKeys(key) {
  const { keys, is_complete, lacks_only_cut_off, error } = await get("later-keys", { key }).catch((error) => ({ keys: [], error }));
  // A device can move to any scope, so one that keeps only some can never rule that out.
  const isPartial = !error && (await get("status").catch(() => undefined))?.keep.length > 0;
  return [
    keys.length > 0 && [
      banner(
        "bad",
        "It has asked for a new key, which is not revoked",
        "If it is stolen, have that revoked too. Ask the new key's sponsor first: a thief can name anyone's key.",
      ),
      keyList(keys),
    ],
    !(is_complete || lacks_only_cut_off) &&
      (isPartial
        ? el("p.quiet", "If it has joined again elsewhere, only a whole device can name its new key.")
        : banner(
            "warn",
            "This device does not hold all facts, or could not read them",
            "It may have a new key that is not named here. Ask the whole device with the oldest store.",
          )),
  ];
}

// Without `earlierKeys`, they could not be read before the revocation.
export const showRevoked = (key, earlierKeys) =>
  step("It is revoked", async () => {
    const { revocations } = await get("reach", { key });
    const left = earlierKeys
      ? [earlierKeys.length > 0 && [earlierKeysWarning(), keyList(earlierKeys)], await laterKeys(key)]
      : await keysLeft([key]);
    const done = () => {
      close();
      // The first page lists no subkeys, and only the revocations that concern this device.
      location.hash = revocations.length ? "#/" : `#/key/${key}`;
    };
    return [
      keyList([key]),
      banner("good", "This device no longer trusts it", "The others do, until the news reaches them."),
      left,
      el("h3", "What to do now"),
      steps(
        "Bring this device onto the same Wi-Fi or hotspot as your teammates'. Each one that it meets passes the news on.",
        "For anyone out of reach, show or send the QR code.",
        ...(revocations[0]?.cut_off.length ? ["The devices that it had added are cut off. Rescue each, in person."] : []),
      ),
      actions(
        button("link", "QR code", () => showBundle(key)),
        button("link.solid", "See who knows", done),
      ),
    ];
  });

// A code for as many of the keys as one holds.
async function firstBundle(keys) {
  try {
    return await run("export", { keys });
  } catch (error) {
    if (error.code !== "usage" || keys.length === 1) throw error;
    return firstBundle(keys.slice(0, Math.min(keys.length - 1, MOST_IN_CODE)));
  }
}

// The cards show only the latest few of this team, and none for a key that has no live enrollment here.
async function showAll(keys) {
  const { revoked } = await post("urgent-export", { keys: [], max_bytes: LATEST_BYTES });
  showBundle(...new Set([...keys, ...revoked]));
}

// A device's earlier keys may need further codes.
export const showBundle = (...keys) =>
  showCodes(keys, async () => (await post("urgent-export", { keys })).revoked);

const showCodes = (first, more = () => []) =>
  step(first.length > 1 ? "Pass the revocations on" : "Pass the revocation on", async () => {
    const keys = [...new Set([...first, ...(await more())])];
    const { revoked, bundle } = await firstBundle(keys);
    const rest = keys.filter((key) => !revoked.includes(key));
    return [
      keyList(revoked),
      el("p", "On any other device, tap “Scan a code”. It is no secret, so a photo of it can go by any messenger."),
      rest.length > 0 && banner("warn", "This code does not hold them all", "Pass the next one on too."),
      await showTicket(bundle),
      actions(cancel("Done"), rest.length > 0 && button("link.solid", `Next code (${number(rest.length)} left)`, () => showCodes(rest))),
    ];
  });

export const askToImport = (code) => (code.revokes.length ? askToTakeRevocations(code) : askToTakeFacts(code));

const askToTakeFacts = ({ ticket }) =>
  step("Take this code?", () => [
    el("p", "It revokes nobody. It may be a device's consent to a successor or a deputy. This device checks the signatures."),
    confirmation({ verb: "Take it", work: async () => showTaken(await run("import", { ticket })) }),
  ]);

const showTaken = ({ refusals, pending }) =>
  step(refusals.length ? "Not all of it was taken" : pending ? "It does not count yet" : "It is stored here", () => [
    whyRefused(refusals),
    pending > 0 && el("p", "This device lacks the enrollment of whoever signed it. Meet a device that has that."),
    actions(cancel("Done")),
  ]);

const whyRefused = ([first]) =>
  first && banner("bad", first.code === "disk_full" ? "The disk is full" : "It may be forged or damaged", first.message);

const askToTakeRevocations = ({ kind, revokes, ticket }) =>
  step(kind === "paper" ? "Revoke it for good?" : "Take this revocation?", async () => {
    const known = await summariesOrKeys(revokes);
    const news = known.filter(({ standing }) => standing !== "revoked");
    if (!news.length)
      return [
        el("p", "This device knows of it already."),
        keyList(revokes),
        await keysLeft(revokes),
        actions(cancel("Close")),
      ];
    const preview = ({ key, role }) => (role ? whatFalls(key) : keyList([key]));
    const work = async () => showImported(revokes, await run("import", { ticket }));
    // Unlike any other revocation, one on paper is not in force anywhere yet.
    return kind === "paper"
      ? [
          await Promise.all(news.map(preview)),
          confirmation({
            statements: ["I understand that this cannot be undone."],
            tone: "bad",
            verb: "Revoke for good",
            work,
          }),
        ]
      : [
          el("p", "The code says that these are revoked. This device checks the signatures."),
          keyList(revokes),
          confirmation({ verb: "Take it", work }),
        ];
  });

// A store that is being repaired can tell nothing of a key, but keeps its revocation.
const summariesOrKeys = (keys) => summaries(keys).catch(() => keys.map((key) => ({ key })));

// A backup, or a copy of its folder, may hold a device's earlier keys.
async function keysLeft(keys) {
  const [earlier, later] = [new Set(), []];
  let isComplete = true;
  for (const { key, standing } of await summariesOrKeys(keys)) {
    if (standing && standing !== "revoked") continue;
    const found = await get("earlier-keys", { key }).catch(() => undefined);
    if (!found?.is_complete) isComplete = false;
    if (found) for (const old of [...found.to_end, ...found.left]) earlier.add(old);
    later.push(await laterKeys(key));
  }
  const toRow = (old) => row(who(old), undefined, button("link", "Revoke…", () => askToRevoke(old)));
  return [
    earlier.size > 0 && [earlierKeysWarning(), rows([...earlier].map(toRow))],
    !isComplete && banner("warn", "Its earlier keys could not be read", "It may have one that is not revoked."),
    later,
  ];
}

const showImported = (keys, { refusals }) =>
  step(refusals.length ? "Not all of it was taken" : "The revocation is in force here", async () => [
    whyRefused(refusals),
    rows(
      (await summariesOrKeys(keys)).map(({ key, standing }) =>
        row(who(key), undefined, standing && (standing === "revoked" ? badge("bad", "Revoked") : badge("plain", "Not revoked"))),
      ),
    ),
    await keysLeft(keys),
    actions(cancel("Done")),
  ]);
