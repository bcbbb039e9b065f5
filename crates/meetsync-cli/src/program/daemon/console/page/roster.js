// Editing a team's roster, which is also how a conflict is settled.

import { get, post } from "./api.js";
import { actions, cancel, checkbox, confirmation, failure, step } from "./flow.js";
import { nameKeys, summaries } from "./names.js";
import { banner, button, byLabel, count, el, keyList, standingBadge, who } from "./parts.js";
import { devicesOf } from "./search.js";

const unsettled = ({ roster, conflicts }) =>
  conflicts.filter(({ version }) => !roster || BigInt(version) > BigInt(roster.version));

export const isInConflict = (view) => unsettled(view).length > 0;

// A conflict that a later version has passed over, and that still needs an admin.
export const overridden = ({ version, brought_back }) =>
  brought_back
    ? el(
        "div",
        banner("warn", "A removal was undone", "Take these off again. If one does belong, add it back afterwards."),
        keyList(brought_back),
      )
    : banner(
        "warn",
        `One key signed two lists as version ${version}, or had admins below it do so`,
        "A thief would do that. If it is not stolen, have an admin who is not below it sign the next roster.",
      );

export const editRoster = (team) =>
  step(`Who is in ${team}?`, async () => {
    const view = await get("team", { team });
    const inForce = view.roster?.members ?? [];
    const documents = unsettled(view).flatMap(({ documents }) => documents);
    const lists = await Promise.all(documents.map(async ({ id }) => (await get(`facts/${id}`)).body.members));
    const enrolled = (await devicesOf(team)).filter(({ standing }) => standing === "trusted").map(({ key }) => key);
    const [open] = (await get("conflicts", { team, unsettled: true, limit: 1 })).conflicts;
    const boxes = new Map();
    const line = ({ key, standing }) => {
      // Whoever one of the admins left out stays out, unless this one decides otherwise.
      const isAgreed = lists.length ? lists.every((list) => list.includes(key)) : inForce.includes(key);
      const isDisputed = !isAgreed && lists.some((list) => list.includes(key));
      const note = isDisputed && el("small", inForce.includes(key) ? "One admin took it off" : "One admin added it");
      const box = checkbox([who(key), note], { checked: isAgreed });
      boxes.set(key, box.control);
      return el("li", box, standing !== "trusted" && standingBadge(standing));
    };
    const list = el("ul.rows", byLabel(await summaries([...new Set([inForce, lists, enrolled].flat(2))])).map(line));
    const add = async (device) => {
      if (!boxes.has(device.key)) list.append(...(await nameKeys([line(device)])));
      boxes.get(device.key).checked = true;
    };
    const review = () =>
      askToSign(
        view,
        [...boxes].filter(([, box]) => box.checked).map(([key]) => key),
      );
    return [
      open && !lists.length && overridden(open),
      lists.length > 0
        ? banner("warn", "Two admins changed it at once", "Those on every list are ticked. Decide about the others.")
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
    const choices = ({ keys }) =>
      el(
        "ul.rows",
        keys
          .filter(({ standing }) => standing === "trusted")
          .map((device) =>
            el(
              "li",
              button("choice", who(device.key), () => choose(device)),
            ),
          ),
      );
    const nodes = text
      ? await nameKeys([await get("search", { text }).then(choices, (error) => failure("The search failed", error))])
      : [];
    if (text === field.value.trim()) found.replaceChildren(...nodes);
  }
  return [field, found];
}

const askToSign = (view, members) =>
  step(`Change the roster of ${view.team}?`, async () => {
    const before = view.roster?.members ?? [];
    const [added, removed] = [
      members.filter((key) => !before.includes(key)),
      before.filter((key) => !members.includes(key)),
    ];
    if (!added.length && !removed.length && !isInConflict(view))
      return [el("p", "Nothing would change."), actions(cancel("Close"))];
    async function work({ even_if_stale }) {
      // With the basis, the device refuses if another admin's work would be undone unseen.
      await post("rosters", { team: view.team, basis: view.basis, members, even_if_stale }).catch((error) => {
        if (error.code !== "changed") throw error;
        throw new Error("another admin has changed the roster meanwhile. Cancel, and edit it again");
      });
      step("The roster is signed", () => [el("p", "Other devices learn of it as they meet."), actions(cancel("Done"))]);
    }
    return [
      added.length > 0 && [el("h3", "Let in"), keyList(added)],
      removed.length > 0 && [el("h3", "Taken off"), keyList(removed)],
      el("p", `The team will have ${count(members.length, "member")}.`),
      (await summaries(removed)).some(({ standing }) => standing === "trusted") &&
        banner(
          "warn",
          "Was one of them stolen?",
          "Then revoke it instead. A device that is only taken off can come back.",
        ),
      confirmation({ verb: "Sign the roster", work }),
    ];
  });
