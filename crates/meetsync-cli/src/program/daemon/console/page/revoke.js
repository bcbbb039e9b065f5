// Revoking: which device, then what would fall, then the question.

import { get, post } from "./api.js";
import { actions, cancel, confirmation, failure, step } from "./flow.js";
import { offerPetition } from "./guardians.js";
import { nameKeys, summaries } from "./names.js";
import {
  banner,
  button,
  byLabel,
  count,
  el,
  figures,
  keyList,
  number,
  present,
  row,
  rows,
  sentence,
  standingBadge,
  who,
  wholeKey,
  whyStale,
} from "./parts.js";
import { showRevoked } from "./reach.js";
import { devicesOf, moreNote, ownPlace } from "./search.js";

const KEYS_SHOWN = 9;

const choice = ({ key, standing }) =>
  el(
    "li",
    button("choice", [who(key), standing !== "trusted" && [" ", standingBadge(standing)]], () =>
      standing === "revoked" ? showRevoked(key) : askToRevoke(key),
    ),
  );

export const chooseStolen = () =>
  step("Which device was stolen?", async () => {
    const own = await ownPlace();
    const team = own.scope
      ? [(await get("team", { team: own.scope })).members, await devicesOf(own.scope, own.key)].flat()
      : [];
    const choices = (devices, ifNone) => {
      const others = devices.filter(({ key, role }) => role && key !== own.key);
      // A rescued device is listed twice, and its old key must not be the one that comes to hand.
      const listed = byLabel(others).sort((a, b) => (b.standing === "trusted") - (a.standing === "trusted"));
      return rows([...new Map(listed.map((device) => [device.key, device])).values()].map(choice), ifNone);
    };
    const teammates = () => choices(team.filter(({ standing }) => standing !== "revoked"), "Type its name, or the first digits of its key.");
    const list = el("div", teammates());
    const field = el("input", {
      type: "search",
      placeholder: "Search all teams",
      ariaLabel: "Search all teams",
      oninput,
    });
    async function oninput() {
      const text = field.value.trim();
      const found = text
        ? get("search", { text }).then((found) => el("div", moreNote(found), choices(found.keys, "Nothing is called that.")))
        : teammates();
      const nodes = await nameKeys([
        await Promise.resolve(found).catch((error) => failure("The search failed", error)),
      ]);
      if (text === field.value.trim()) list.replaceChildren(...nodes);
    }
    return [el("p", "Find it and tap it. Nothing happens until you confirm."), field, list, actions(cancel())];
  });

export const askToRevoke = (key) =>
  step("Revoke it for good?", async () => {
    const [about, plan] = await Promise.all([
      whatFalls(key),
      get("revocation-plan", { key }).catch((error) => ({ error })),
    ]);
    if (plan.error) return [about, await cannotRevoke(key, plan.error), actions(cancel("Close"))];
    return [about, plan.cosignatures_needed > 0 ? await offerPetition(plan) : await confirmRevocation(plan, [])];
  });

export async function confirmRevocation(plan, cosignatures) {
  const { key } = plan;
  // Nothing about earlier keys may hold up this revocation.
  const earlier = await get("earlier-keys", { key }).catch(() => undefined);
  async function work() {
    await post("revocations", { key, plan, cosignatures });
    if (!earlier) return void showRevoked(key);
    const { to_end, left, is_complete } = earlier.to_end.length
      ? await post("earlier-keys", { key, keys: earlier.to_end }).catch(() => earlier)
      : earlier;
    showRevoked(key, is_complete ? [...to_end, ...left] : undefined);
  }
  async function ifLost() {
    const isRevoked = (await summaries([key]))[0].standing === "revoked";
    if (isRevoked) showRevoked(key);
    return isRevoked;
  }
  return [
    earlier?.to_end.length > 0 && [el("h3", "Its earlier keys are revoked with it"), keyList(earlier.to_end)],
    confirmation({
      statements: ["This is the right device, and I know that this cannot be undone."],
      tone: "bad",
      verb: "Revoke for good",
      work,
      ifLost,
    }),
  ];
}

async function cannotRevoke(key, error) {
  if (error.code !== "not_entitled") return failure("This device cannot revoke it", error);
  const { chains } = await get("explain", { key });
  const sponsors = chains.flatMap(({ links }) => links.slice(0, -1).reverse()).map((link) => link.key);
  const above = (await summaries([...new Set(sponsors)])).filter(({ standing }) => standing === "trusted");
  const advice = above.length ? "Tell one of these at once. Each of them can:" : "Only its own key or its paper can.";
  return [banner("bad", "This device cannot revoke it", advice), keyList(above.map(({ key }) => key))];
}

const subject = (key) => el("div.subject", who(key), wholeKey(key));

async function lookAhead(key) {
  const [preview, status] = await Promise.all([get("revocation-preview", { key }), get("status")]);
  const [self, { chains }] = await Promise.all([get("explain", { key: status.key }), get("explain", { key })]);
  return { preview, status, self, chains };
}

const noPreview = ({ code, message }) =>
  banner(
    "warn",
    "This device cannot tell what would fall with it",
    code === "unknown_key" ? "It has not heard of this key." : sentence(message),
    " Compare the whole key before you go on.",
  );

// A preview that fails must not hold up a revocation.
export async function whatFalls(key) {
  const { preview, status, self, chains, error } = await lookAhead(key).catch((error) => ({ error }));
  if (error) return [subject(key), noPreview(error)];
  if (preview.standing === "revoked") throw new Error("this device is revoked already");
  // A root cannot move. Any other key's successor is named once this one is revoked.
  const mayHaveMoved =
    preview.standing === "trusted" && chains.some(({ links }) => links.length > 1 && links.at(-1).role === "admin");
  const namesakes = (mayHaveMoved || preview.standing === "cut_off") && (await namesakesOf(key).catch(() => false));
  return present([
    subject(key),
    warnings(preview, status, self),
    mayHaveMoved && (await laterKeysOfAdmin(key)),
    namesakes,
    consequences(preview),
  ]);
}

const inLine = (keys) => keys.map((key, index) => [index > 0 && ", ", who(key)]);

// By its chains, since a preview lists only a few of the keys that fall.
const fallsWith = (revoked, { standing, chains }) =>
  standing === "trusted" && chains.every(({ live, links }) => !live || links.some(({ key }) => key === revoked));

// No fact links a rescued device's keys, but a rescue keeps the label.
async function namesakesOf(key) {
  const [{ label }] = await summaries([key]);
  const { keys, more } = label ? await get("search", { text: label }) : { keys: [] };
  const namesakes = keys.filter((other) => other.key !== key && other.label === label && other.standing === "trusted");
  const cutShort = more && el("p.quiet", "There may be more with this name than can be listed.");
  return (namesakes.length > 0 || more) && [el("h3", "Trusted, with the same name"), rows(namesakes.map(choice)), cutShort];
}

const cutOffAlready = () =>
  banner(
    "bad",
    "This key is cut off already",
    "If its device was rescued since, it has a new key, which stays trusted. To stop the device, revoke that one.",
  );

async function laterKeysOfAdmin(key) {
  const { keys } = await get("later-keys", { key }).catch(() => ({ keys: [] }));
  if (!keys.length)
    return el("p.quiet", "No move of this admin is known here. If her device has joined again, its new key stays trusted.");
  return [
    banner(
      "warn",
      "This admin's device has asked for a new key",
      "Revoking this one does not end that. To stop the device, have it revoked too, but ask its sponsor first: a thief can name anyone's key.",
    ),
    keyList(keys),
  ];
}

function warnings({ key, standing, facts, exact, stale, demoted }, status, self) {
  return [
    standing === "cut_off" && cutOffAlready(),
    fallsWith(key, self) && banner("bad", "This device would fall too", "An admin can rescue it afterwards."),
    demoted > 0 &&
      banner("warn", `${count(demoted, "key")} would lose rights`, "Another sponsor gives a lesser role or scope."),
    (status.stale || stale) &&
      banner(
        "warn",
        status.stale ? "This device is stale" : "This device may lack facts about it",
        "It can still revoke, but more may fall than it knows of. ",
        whyStale(status.stale ?? stale),
      ),
    !exact && banner("warn", "More may fall than is shown", `Its ${count(facts, "fact")} are too many to read.`),
  ];
}

function consequences({ falling, surviving, teams, rosters, not_copied, exact, stale }) {
  const { admins, devices, subkeys } = falling;
  const keys = falling.keys.slice(0, KEYS_SHOWN);
  const total = admins + devices + subkeys;
  const atLeast = exact && !stale ? "" : "At least ";
  const andMore = (all, listed) => all > listed && ` and ${number(all - listed)} more`;
  if (exact && !stale && !total && !teams && !surviving && !not_copied.length) return el("p", "No other device is affected.");
  const folded = (open, title, ...content) => el("details.consequence", { open }, el("summary", title), content);
  return [
    total > 0 &&
      folded(
        false,
        `${atLeast}${count(total, "other key")} would lose trust`,
        el("p.quiet", "Each device among them will need a rescue, in person."),
        total > keys.length && figures({ Admins: number(admins), Devices: number(devices), Subkeys: number(subkeys) }),
        keyList(keys),
        admins + devices > keys.length && el("p.quiet", "…", andMore(admins + devices, keys.length)),
      ),
    surviving > 0 && el("p.quiet", `${count(surviving, "key")} below it would stay trusted through another sponsor.`),
    not_copied.length > 0 &&
      folded(
        false,
        `No handover has copied all its rosters of ${count(not_copied.length, "team")}`,
        el("p.quiet", "A removal there can be undone later. If it only leaves, finish the handover first."),
        el("p", not_copied.slice(0, KEYS_SHOWN).join(", "), andMore(not_copied.length, KEYS_SHOWN)),
      ),
    teams > 0 &&
      folded(
        // An older roster can let in someone who was taken off. That must be seen.
        rosters.some(({ let_in }) => let_in.length > 0),
        `${atLeast}${count(teams, "roster")} would change`,
        rows(rosters.map(rosterChange)),
        teams > rosters.length && el("p.quiet", "…", andMore(teams, rosters.length)),
      ),
  ];
}

function rosterChange({ team, before, after, let_in, shut_out }) {
  const goes = before ? `Version ${before.version} goes. ` : "";
  const comes = after ? `Version ${after.version} comes into force. ` : "No roster is left. ";
  return row(team, [
    goes + comes,
    let_in.length > 0 && ["Let in: ", inLine(let_in), ". "],
    shut_out.length > 0 && ["Shut out: ", inLine(shut_out), "."],
  ]);
}
