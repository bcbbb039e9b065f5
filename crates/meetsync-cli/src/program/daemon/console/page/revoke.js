// Revoking: first what would fall, then the question.

import { get, post } from "./api.js";
import {
  banner,
  count,
  el,
  figures,
  keyLinks,
  label,
  number,
  position,
  present,
  row,
  rows,
  sentence,
  teamLink,
  wholeKey,
} from "./parts.js";

const KEYS_SHOWN = 9;

const dialog = document.querySelector("dialog");

export const revokeButton = (key) => el("button.bad", { onclick: () => ask(key) }, "Revoke…");

const closeButton = (text) => el("button", { onclick: () => dialog.close() }, text);

// An answer that comes late must not fill the dialog for another key.
let question;

async function ask(key) {
  const own = (question = {});
  const show = (title, ...content) => {
    if (own === question)
      dialog.replaceChildren(el("h2", { id: "dialog-title" }, title), wholeKey(key), ...present(content));
  };
  const title = ["Revoke ", label(key), "?"];
  show(title, el("p.quiet", "Working out what would fall…"), el("div.actions", closeButton("Cancel")));
  dialog.showModal();
  try {
    const plan = get("revocation-plan", { key }).catch((error) => ({ error }));
    const [preview, status] = await Promise.all([get("revocation-preview", { key }), get("status")]);
    const [self, { chains }] = await Promise.all([get("explain", { key: status.key }), get("explain", { key })]);
    const what = chains[0] && el("p", position(chains[0].links.at(-1)), ".");
    show(title, what, warnings(preview, status, self), consequences(preview), decision(await plan, show));
  } catch (error) {
    show(title, failure("There is no preview", error));
  }
}

const failure = (title, error) => [
  banner("bad", title, sentence(error.message)),
  el("div.actions", closeButton("Close")),
];

// By its chains, since a preview lists only a few of the keys that fall.
const fallsWith = (revoked, { standing, chains }) =>
  standing === "trusted" && chains.every(({ live, links }) => !live || links.some(({ key }) => key === revoked));

function warnings({ key, facts, exact }, status, self) {
  return [
    fallsWith(key, self) && banner("bad", "This device would fall too", "It would need a new key."),
    status.stale && banner("warn", "This device is stale", "It can still revoke, but more may fall than it knows of."),
    !exact && banner("warn", "More may fall than is shown", `Its ${count(facts, "fact")} are too many to read.`),
  ];
}

function consequences({ falling, surviving, teams, rosters, exact }) {
  const { admins, devices, subkeys } = falling;
  const keys = falling.keys.slice(0, KEYS_SHOWN);
  const total = admins + devices + subkeys;
  const [atLeast, none] = exact ? ["", "No"] : ["At least ", "As far as was read, no"];
  const andMore = (all, listed) => all > listed && ` and ${number(all - listed)} more`;
  return [
    el("h3", total ? `${atLeast}${count(total, "other key")} would lose trust` : `${none} other key would lose trust`),
    total > 0 && figures({ Admins: number(admins), Devices: number(devices), Subkeys: number(subkeys) }),
    keys.length > 0 && el("p", keyLinks(keys), andMore(admins + devices, keys.length)),
    surviving > 0 && el("p.quiet", `${count(surviving, "key")} below it would stay trusted through another sponsor.`),
    el("h3", teams ? `${atLeast}${count(teams, "roster")} would change` : `${none} roster would change`),
    rows(rosters.map(rosterChange)),
    teams > rosters.length && el("p.quiet", "…", andMore(teams, rosters.length)),
  ];
}

function rosterChange({ team, before, after, let_in, shut_out }) {
  const goes = before ? `Version ${before.version} goes. ` : "";
  const comes = after ? `Version ${after.version} comes into force. ` : "No roster is left. ";
  return row(teamLink(team), [
    goes + comes,
    let_in.length > 0 && ["Let in: ", keyLinks(let_in), ". "],
    shut_out.length > 0 && ["Shut out: ", keyLinks(shut_out), "."],
  ]);
}

function decision(plan, show) {
  if (plan.error) return failure("This device cannot revoke it", plan.error);
  if (plan.cosignatures_needed > 0) {
    const title = `${count(plan.cosignatures_needed, "more guardian")} must agree`;
    return [
      banner(
        "warn",
        title,
        "This command makes a petition to take to ",
        keyLinks(plan.guardians.keys.filter((key) => key !== plan.author)),
        ".",
      ),
      el("code.command", `meetsync revoke ${plan.key}`),
      el("div.actions", closeButton("Close")),
    ];
  }
  const agreed = el("input", { type: "checkbox", onchange: () => (confirm.disabled = !agreed.checked) });
  const confirm = el("button.bad.solid", { disabled: true, onclick: revoke }, "Revoke for good");
  async function revoke() {
    confirm.disabled = agreed.disabled = true;
    try {
      await post("revocations", { key: plan.key, plan });
      const next = "Now bring this device near others: each one that it meets carries the revocation on.";
      show(
        [label(plan.key), " is revoked"],
        banner("good", "It is in force here", next),
        el("div.actions", closeButton("Done")),
      );
    } catch (error) {
      show(["Revoke ", label(plan.key), "?"], failure("The revocation was not confirmed", error));
    }
  }
  return [
    el("label.consent", agreed, "I understand that this cannot be undone."),
    el("div.actions", closeButton("Cancel"), confirm),
  ];
}
