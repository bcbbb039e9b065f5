// Editing a team's roster, which is also how a conflict is settled.

import { get, post } from "./api.js";
import { actions, cancel, checkbox, confirmation, failure, step } from "./flow.js";
import { nameKeys, summaries } from "./names.js";
import { banner, button, byLabel, count, el, holds, keyList, row, rows, standingBadge, who } from "./parts.js";
import { devicesOf, moreNote } from "./search.js";

export const MAY_HAVE_A_ROSTER =
  "This device cannot tell whether the team has a roster. If it has, one that is signed here can shut all its members out.";

const NOBODY = "0".repeat(64);

const unsettled = ({ roster, conflicts }) =>
  conflicts.filter(({ version }) => !roster || BigInt(version) > BigInt(roster.version));

export const isInConflict = (view) => unsettled(view).length > 0;

// The keys whose removal or addition a later version has undone.
const undoneKeys = (open) => [...(open?.brought_back ?? []), ...(open?.left_out ?? [])];

const undone = (title, keys) =>
  keys && [banner("warn", title, "Edit the roster to say who belongs. Either answer clears this."), keyList(keys)];

// A conflict that a later version has passed over, and that still needs an admin.
export const overridden = ({ version, brought_back, left_out, made_by }) =>
  made_by
    ? banner(
        "warn",
        `One key signed two lists as version ${version}, or had admins below it do so`,
        "A thief would do that. If it is not stolen, have an admin who is not below it sign the roster, even unchanged.",
      )
    : el("div", undone("A removal was undone", brought_back), undone("An addition was undone", left_out));

// Those of `keys` whose device an admin has taken off, under that key or an earlier one.
async function takenOff({ team, roster }, keys) {
  const found = new Set();
  for (const key of keys) {
    if (roster?.members.includes(key) || (await get("successor-roster", { team, old: key, new: NOBODY })).was_dropped)
      found.add(key);
  }
  return found;
}

// `earlier` is what the admin had seen and ticked, if she comes back from the review.
export const editRoster = (team, earlier) =>
  step(`Who is in ${team}?`, async () => {
    const view = earlier?.view ?? (await get("team", { team }));
    const inForce = view.roster?.members ?? [];
    const documents = unsettled(view).flatMap(({ documents }) => documents);
    const lists = await Promise.all(documents.map(async ({ id }) => (await get(`facts/${id}`)).body.members));
    const enrolled = (await devicesOf(team)).filter(({ standing }) => standing === "trusted").map(({ key }) => key);
    const [open] = (await get("conflicts", { team, unsettled: true, limit: 1 })).conflicts;
    const [boxes, flagged] = [new Map(), undoneKeys(open)];
    const disputed = lists.flat().filter((key) => view.has_more_lists || !lists.every((list) => list.includes(key)));
    const toDecide = [...new Set([...flagged, ...disputed])];
    const removed = await takenOff(view, toDecide);
    const line = ({ key, standing }) => {
      // Whoever one of the admins left out stays out, unless this one decides otherwise.
      const isAgreed = !toDecide.includes(key) && (lists[0] ?? inForce).includes(key);
      const why = removed.has(key) ? "One admin took it off" : "One admin added it";
      const note = toDecide.includes(key) && !view.has_more_lists && el("small", why);
      const box = checkbox([who(key), note], { checked: earlier?.members.includes(key) ?? isAgreed });
      boxes.set(key, box.control);
      return el("li", box, standing !== "trusted" && standingBadge(standing));
    };
    const list = el("ul.rows", byLabel(await summaries([...new Set([inForce, lists, flagged, enrolled, earlier?.members ?? []].flat(2))])).map(line));
    const add = async (device) => {
      if (!boxes.has(device.key)) list.append(...(await nameKeys([line(device)])));
      boxes.get(device.key).checked = true;
      boxes.get(device.key).scrollIntoView({ block: "nearest" });
    };
    const review = () =>
      askToSign(
        view,
        [...boxes].filter(([, box]) => box.checked).map(([key]) => key),
        open && toDecide,
      );
    const advice = view.has_more_lists
      ? "There are too many lists to read, so nobody is ticked. Decide about everyone."
      : "Those on every list are ticked. Decide about the others.";
    return [
      open && !lists.length && overridden(open),
      lists.length > 0
        ? banner("warn", "Two admins changed it at once", advice)
        : el("p", "Tick everyone who may act for this team."),
      list,
      finder(add),
      actions(cancel(), button("link.solid", "Review", review)),
    ];
  });

function finder(add) {
  const found = el("div");
  const field = el("input", {
    type: "search",
    placeholder: "Add someone from another team",
    ariaLabel: "Add someone from another team",
    oninput,
  });
  async function oninput() {
    const text = field.value.trim();
    const choose = (device) => add(device).then(() => ((field.value = ""), found.replaceChildren()));
    const choice = (device) =>
      device.standing === "trusted"
        ? el("li", button("choice", who(device.key), () => choose(device)))
        : row(who(device.key), undefined, standingBadge(device.standing));
    const choices = (found) => el("div", moreNote(found), rows(found.keys.map(choice), "Nothing is called that."));
    const nodes = text
      ? await nameKeys([await get("search", { text }).then(choices, (error) => failure("The search failed", error))])
      : [];
    if (text === field.value.trim()) found.replaceChildren(...nodes);
    field.scrollIntoView({ block: "start" });
  }
  return [field, found];
}

const showSigned = () =>
  step("The roster is signed", () => [el("p", "Other devices learn of it as they meet."), actions(cancel("Done"))]);

// `confirmed` is given only if the team is flagged: the keys about which the admin was asked to decide.
const askToSign = (view, members, confirmed) =>
  step(`Change the roster of ${view.team}?`, async () => {
    const before = view.roster?.members ?? [];
    const [added, removed] = [
      members.filter((key) => !before.includes(key)),
      before.filter((key) => !members.includes(key)),
    ];
    const isUnchanged = !added.length && !removed.length;
    const back = button("link", "Back", () => editRoster(view.team, { view, members }));
    if (isUnchanged && !confirmed) return [el("p", "Nothing would change."), actions(cancel("Close"), back)];
    const unchanged = (confirmed ?? []).filter((key) => !added.includes(key) && !removed.includes(key));
    const [kept, keptOut] = [true, false].map((isIn) => unchanged.filter((key) => members.includes(key) === isIn));
    async function work({ even_if_stale }) {
      // With the basis, the device refuses if another admin's work would be undone unseen.
      await post("rosters", { team: view.team, basis: view.basis, members, confirmed, even_if_stale }).catch((error) => {
        if (error.code !== "changed") throw error;
        throw new Error("another admin has changed the roster meanwhile. Cancel, and edit it again");
      });
      showSigned();
    }
    async function ifLost() {
      const [{ roster }, { key }] = await Promise.all([get("team", { team: view.team }), get("status")]);
      const isNew = roster?.signer === key && roster.version !== view.roster?.version;
      const isSigned = isNew && roster.members.length === members.length && members.every((one) => roster.members.includes(one));
      if (isSigned) showSigned();
      return isSigned;
    }
    const [{ keep }, newcomers] = await Promise.all([get("status"), summaries(added)]);
    const isKept = ({ scope }) => !keep.length || scope === null || keep.some((kept) => holds(kept, scope));
    const notKept = newcomers.filter((one) => !isKept(one)).map(({ key }) => key);
    const isBlind = view.stale && !view.roster && !isInConflict(view);
    return [
      back,
      isBlind && banner("bad", "The team may have a roster already", MAY_HAVE_A_ROSTER),
      !members.length && banner("bad", "The roster will be empty", "Nobody may then act for this team."),
      notKept.length > 0 &&
        banner(
          "warn",
          "This device will stop answering about those who are off this roster",
          `It keeps only ${keep.join(", ")}, and so cannot tell whether a key is a subkey of `,
          notKept.map((key, index) => [index > 0 && ", ", who(key)]),
          ". That goes for every device that keeps as little. Members are still let in.",
        ),
      added.length > 0 && [el("h3", "Let in"), keyList(added)],
      removed.length > 0 && [el("h3", "Taken off"), keyList(removed)],
      kept.length > 0 && [el("h3", "Stays on"), keyList(kept)],
      keptOut.length > 0 && [el("h3", "Stays off"), keyList(keptOut)],
      isUnchanged && el("p", "The list stays as it is. Signing it confirms that."),
      el("p", `The team will have ${count(members.length, "member")}.`),
      (await summaries(removed)).some(({ standing }) => standing === "trusted") &&
        banner(
          "warn",
          "Was one of them stolen?",
          "Then revoke it instead. A device that is only taken off can come back.",
        ),
      confirmation({ statements: [isBlind && "I know that this team has no roster in force."], verb: "Sign the roster", work, ifLost }),
    ];
  });
