// The admin's side of adding a device, and of rescuing one. Both begin with the same invitation.

import { get, post, run } from "./api.js";
import { actions, cancel, checkbox, confirmation, step } from "./flow.js";
import { summaries } from "./names.js";
import { banner, button, el, keyList, row, rows, standingBadge, steps, who, wholeKey } from "./parts.js";
import { showTicket } from "./qr.js";
import { MAY_HAVE_A_ROSTER, isInConflict } from "./roster.js";
import { scan } from "./scan.js";
import { devicesOf, isAdmin, maySign, ownPlace } from "./search.js";

const MAX_LABEL_BYTES = 64;
const MAX_STANDBY_ADMINS = 8;

const scanRequest = () => scan("Scan its answer", "The other device shows a code once it has scanned the invitation.");

// The other admins of this device's own scopes, but for those whom it has enrolled, since they are cut off with it.
async function standbyAdmins() {
  const own = await ownPlace();
  const devices = (await Promise.all(own.adminOf.map((scope) => devicesOf(scope)))).flat();
  const isStandby = ({ key, role, standing, sponsor }) =>
    role === "admin" && standing === "trusted" && sponsor && key !== own.key && sponsor !== own.key;
  return devices.filter(isStandby).slice(0, MAX_STANDBY_ADMINS);
}

// Nobody is chosen beforehand, since the thief of a guardian can revoke every key that it guards.
async function guardianChoice(chosen) {
  const admins = await standbyAdmins().catch(() => []);
  const choice = ({ key }) =>
    checkbox(["Let ", who(key), " revoke it too"], {
      checked: key === chosen,
      onchange: () => invite(key === chosen ? undefined : key),
    });
  return (
    admins.length > 0 && [
      el("h3", "If it is stolen while you are away"),
      admins.map(choice),
      el("p.quiet", "Choose your standby admin before the code is scanned. It lasts for good, and a thief of that admin's device could use it too."),
    ]
  );
}

export const addDevice = () => invite();

const invite = (guardian) =>
  step("Add or rescue a device", async () => [
    steps("Scan this invitation with the other device.", "It answers with a code of its own. Scan that here."),
    await showTicket((await get("/console/invitation", guardian ? { guardian } : {})).ticket),
    await guardianChoice(guardian),
    actions(cancel(), button("link.solid", "Scan its answer", scanRequest)),
  ]);

const field = (text, input) => el("label.field", text, input);

export const askToEnroll = ({ key, guardians, name, label: asked, review, old_name: oldName, ticket }) =>
  step(review.old ? "Rescue it?" : "Add it to the team?", async () => {
    const { old, inherits, revoked } = review;
    const [own, [known, was]] = await Promise.all([ownPlace(), summaries(old ? [key, old] : [key])]);
    if (!isAdmin(own)) throw new Error("only a trusted admin can add a device");
    if (known.standing !== "unknown")
      return [
        el("p", "This key has been enrolled before."),
        rows([row(who(key), undefined, standingBadge(known.standing))]),
        actions(cancel("Close")),
      ];
    const label = el("input", {
      value: (inherits ? was.label : null) ?? asked ?? name ?? "",
      placeholder: "Such as: Ana's tablet",
      dir: "auto",
    });
    const isInherited = was?.role && maySign(own, was.scope);
    const scope = isInherited ? was.scope : own.adminOf[0];
    const place = old && scope && (await get("successor-roster", { team: scope, old, new: key }));
    const roleDoubt = old && (await doubtAboutRole(old));
    const lacksPlace = old && !place?.was_dropped && !(inherits && place?.was_listed);
    const listing = el(
      "select",
      el("option", { value: "" }, "Do not put it on the roster"),
      el("option", { value: "yes" }, "Put it on this team's roster"),
    );
    listing.value = old && (lacksPlace || place?.was_dropped) ? "" : "yes";
    // A coordinator's own scope is a region, and no team.
    const view = scope && (await get("team", { team: scope }));
    const teams = isInherited || view.roster ? [] : await otherTeams(own, scope);
    const team = el("input", { value: teams.length ? "" : scope, autocapitalize: "none", spellcheck: false });
    const choice = el(
      "select",
      { onchange: () => (team.value = choice.value) },
      el("option", { value: "" }, "Choose…"),
      teams.map((name) => el("option", { value: name }, name)),
    );
    team.oninput = () => (choice.value = teams.includes(team.value) ? team.value : "");
    // The old enrollment may be a thief's work, so it never makes anyone an admin.
    const role = el(
      "select",
      roleDoubt && el("option", { value: "" }, "Choose…"),
      el("option", { value: "device" }, "Member"),
      el("option", { value: "admin" }, "Admin: can add and revoke"),
    );
    // This device's own scope is only a guess, and may be far more than the old key was an admin of.
    role.onchange = () => {
      if (old && !isInherited && role.value === "admin" && team.value === scope) team.value = "";
    };
    // In any other case the tick appears only with the reason to think twice.
    const isNewTeam = view && !old && !teams.length && !view.roster && !view.stale && !isInConflict(view);
    const newTeam = Object.assign(checkbox("Start a new team of this name", { value: isNewTeam ? scope : "" }), { hidden: !isNewTeam });

    const putBack = Object.assign(checkbox("It belongs in this team all the same"), { hidden: true });
    // The team may be another than the one that was looked at, or a removal may have come since.
    let warnedOf = place?.was_dropped && scope;
    async function checkPlace(team) {
      if (!old || (team === warnedOf && (putBack.hidden || putBack.control.checked))) return;
      if (!(await get("successor-roster", { team, old, new: key })).was_dropped) return;
      [warnedOf, putBack.hidden, putBack.control.checked] = [team, false, false];
      throw new Error(`it may have been dropped from ${team}: a later roster left its old key out. If it belongs, tick that`);
    }

    async function work({ even_if_stale }) {
      if (!role.value) throw new Error("choose its role");
      const terms = {
        label: label.value.trim() || null,
        scope: team.value.trim(),
        team: listing.value ? team.value.trim() : null,
        role: role.value,
      };
      // `enroll` would fall back on the very name that was erased, and a label is for good.
      if (!terms.label && (asked || (inherits && was.label))) throw new Error("give it a name, such as an asset tag");
      if (new TextEncoder().encode(terms.label ?? "").length > MAX_LABEL_BYTES) throw new Error("the name is too long");
      checkScope(terms.scope, own);
      const new_team = terms.team !== null && (await checkTeam(terms.team, old && { old, new: key }, newTeam));
      if (terms.team) await checkPlace(terms.team);
      const even_if_revoked = Boolean(revoked);
      showEnrolled(key, terms, was, await run("enroll", { ticket, ...terms, new_team, even_if_stale, even_if_revoked }));
    }
    return [
      (was || revoked) && formerKey(revoked ? { key: revoked, standing: "revoked" } : was),
      was &&
        !inherits &&
        banner(
          "warn",
          "Only the old key says that this is its device",
          "It runs an earlier release, or this is another's request. So it does not get the old key's name.",
        ),
      el("div.subject", el("strong", "Its new key"), wholeKey(key)),
      field("Name, which everyone will see", label),
      oldName
        ? el("p", `On this device, the nickname “${oldName}” will move from its old key to this one.`)
        : name && el("p", `On this device, it gets the nickname “${name}”, unless another key has that.`),
      place?.was_dropped &&
        banner("warn", `It may have been dropped from ${scope}`, "A later roster left its old key out."),
      teams.length > 0 && field("Choose one of your teams, or type its name below", choice),
      field("Team", team),
      newTeam,
      putBack,
      lacksPlace && el("p", "This device knows of no place in the team that passes to it."),
      field("Roster", listing),
      roleDoubt,
      field("Role", role),
      guardians.keys.length > 0 && [
        el("h3", `Any ${guardians.quorum} of these will be able to revoke it`),
        keyList(guardians.keys),
      ],
      confirmation({
        statements: [
          "The other device shows this same key.",
          was && "I know its owner, who is here with me.",
          revoked && "The device is back in safe hands.",
        ],
        verb: old ? "Rescue it" : "Add it",
        work,
      }),
    ];
  });

const formerKey = ({ key, standing }) => [
  standing === "revoked"
    ? banner("bad", "Its old key was revoked", "Whoever shows you this may be the thief.")
    : banner("warn", "Only in person", "A thief can make up devices and ask for their rescue."),
  rows([row(who(key), "Its old key", standingBadge(standing))]),
];

// Even a member has more than a subkey had, so the admin must choose that.
async function doubtAboutRole(old) {
  const roles = (await get("explain", { key: old })).chains.map(({ links }) => links.at(-1).role);
  if (!roles.length) return banner("warn", "Its old role is not known here", "It may have been only a subkey.");
  if (!roles.includes("subkey")) return undefined;
  return banner(
    "warn",
    "Its old key was only a subkey",
    "Here it would become a device of its own. To keep it a subkey, have the device that it belongs to enroll it.",
  );
}

// The teams within an admin's scopes, other than `first`.
async function otherTeams(own, first) {
  const { teams } = await get("coverage");
  return teams.map(({ team }) => team).filter((team) => team !== first && maySign(own, team));
}

function checkScope(team, own) {
  if (!/^[a-z0-9-]+(\/[a-z0-9-]+)*$/.test(team)) throw new Error("give a team's name, such as north/team-17");
  if (!maySign(own, team)) throw new Error(`this device can add only to ${own.adminOf.join(", ")} and the teams below`);
}

// Says whether the team's first roster is to be signed. Only a tick starts a team, and no default, slip in typing or lack
// of facts: a second first roster conflicts with the real one, and then neither is in force.
async function checkTeam(team, rescue, newTeam) {
  const view = await get("team", { team });
  if (isInConflict(view))
    throw new Error("two admins changed this team's roster at once. Settle that first, under “My team”");
  if (view.roster) return false;
  // All of a team's rosters may have fallen with the admin above the key that is rescued.
  const place = rescue && (await get("successor-roster", { team, ...rescue }));
  if (place?.was_listed || place?.was_dropped || place?.may_be_dropped) return false;
  if (newTeam.control.checked && newTeam.control.value === team) return true;
  newTeam.hidden = false;
  Object.assign(newTeam.control, { checked: false, value: team });
  throw new Error(
    view.stale
      ? `${MAY_HAVE_A_ROSTER} Meet a device that knows the team, or choose “Do not put it on the roster”. Tick “Start a new team” only if ${team} is new`
      : `there is no team ${team} with a roster. Check the spelling, or tick “Start a new team”`,
  );
}

async function earlierKeys(key, earlier) {
  if (!earlier) return banner("warn", "Its earlier keys could not be read", "It may have one that is not revoked.");
  const { to_end } = earlier;
  const known = await summaries([...to_end, ...earlier.left]).catch(() => []);
  const cutOff = known.filter(({ standing }) => standing === "cut_off").map(({ key }) => key);
  const [givenUp, left] = [to_end, earlier.left].map((keys) => keys.filter((key) => !cutOff.includes(key)));
  const work = async () => {
    const now = await post("earlier-keys", { key, keys: to_end });
    step("Its earlier keys are revoked", async () => [keyList(to_end), await earlierKeys(key, now), actions(cancel("Done"))]);
  };
  return [
    cutOff.length > 0 && [
      el("h3", cutOff.length > 1 ? "Its old keys stay cut off" : "Its old key stays cut off"),
      el("p", "No device that has heard of the revocation above trusts such a key."),
      keyList(cutOff),
    ],
    left.length > 0 && [
      el("h3", "Earlier keys that are not revoked"),
      el("p", "Each is an admin's, or this device is not above it. If it is still trusted, the admins above it are told."),
      keyList(left),
    ],
    givenUp.length > 0 && [el("h3", "It has given up these keys, which are not revoked"), keyList(givenUp)],
    to_end.length > 0 && [
      !givenUp.length && el("p", "A handover could bring a cut-off key back. Revoking it rules that out."),
      button("bad", "Revoke them…", () =>
        step("Revoke its earlier keys for good?", () => [
          keyList(to_end),
          confirmation({ tone: "bad", verb: "Revoke for good", work }),
        ]),
      ),
    ],
  ];
}

const showEnrolled = (key, { team }, was, { successor, roster, earlier_keys }) =>
  step(was ? "It is rescued" : "It is added", async () => [
    keyList([key]),
    banner(
      "good",
      roster ? `It is on the roster of ${team ?? successor.team}` : "It is enrolled, and on no roster",
      "It learns that when the two devices meet, so keep them on the same Wi-Fi or hotspot.",
    ),
    await earlierKeys(key, earlier_keys),
    successor?.not_carried_over.length > 0 && [
      el("p", "The roster that fell also listed these. If they belong, edit the roster:"),
      keyList(successor.not_carried_over),
    ],
    actions(cancel("Done"), button("link.solid", "Scan the next one", scanRequest)),
  ]);
