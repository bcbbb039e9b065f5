// The fleet as this device has heard of it: a square for each team, and each region's latest bulletin.

import { get } from "./api.js";
import {
  age,
  badge,
  banner,
  bytes,
  card,
  columns,
  count,
  date,
  duration,
  el,
  figures,
  gapNote,
  headline,
  holds,
  keyLink,
  number,
  row,
  rows,
  teamLink,
  whyStale,
} from "./parts.js";

const DAY = 86400;
// What the field guide has a depot demand.
const OLD_BULLETIN = 3 * DAY;
const TEAMS_LISTED = 8;

// With the name of a region, it shows that one alone, with all its teams.
export async function fleetView(name, { keep }) {
  const fleet = await get("fleet");
  for (const one of fleet.regions) {
    one.isWhole = !keep.length || keep.some((scope) => holds(scope, one.region));
    one.isKept = one.isWhole || keep.some((scope) => holds(one.region, scope));
  }
  const region = fleet.regions.find(({ region }) => region === name);
  if (name && !region) return headline("plain", "No such region", "No key is enrolled there.");
  return [
    el("h1", name ? [el("small", el("a", { href: "#/fleet/" }, "The fleet")), name] : "The fleet"),
    el("p.quiet", "This is what has reached this device, by the dates that the signers claim."),
    keep.length > 0 &&
      banner("warn", `This device keeps only ${keep.join(", ")}`, "For any other team or region, ask a whole device."),
    fleet.stale && banner("warn", "This device may be behind", whyStale(fleet.stale)),
    fleet.dated_ahead > 0 &&
      banner(
        "warn",
        `Left out as dated ahead: ${count(fleet.dated_ahead, "fact")}`,
        `This device takes today to be ${date(fleet.now)}.`,
      ),
    name ? oneRegion(fleet, region) : allRegions(fleet, keep),
    fleet.gap === "cut_off" && gapNote(fleet, "teams that are cut off"),
  ];
}

function allRegions(fleet, keep) {
  const regions = fleet.regions.filter(({ region }) => region);
  const roots = fleet.regions.find(({ region }) => !region)?.signers ?? [];
  const teams = regions.flatMap(({ teams }) => teams);
  const silent = byLastSigned(teams.filter(isSilent));
  const cutOff = regions.flatMap(({ cut_off }) => cut_off);
  const withoutAdmin = teams.filter(({ admin_cut_off }) => admin_cut_off);
  const isOverdue = ({ coordinator_cut_off, signers: [first] }) => coordinator_cut_off || (first && isOld(fleet, first));
  const andMore = (all) =>
    all.length > TEAMS_LISTED && el("p.quiet", `And ${number(all.length - TEAMS_LISTED)} more. Each region’s page lists its own.`);
  return [
    el(
      "section.card",
      figures({
        Regions: number(regions.length),
        "Bulletin overdue": number(regions.filter((region) => region.isKept && isOverdue(region)).length),
        Teams: number(teams.length + cutOff.length),
        "Cut off": number(cutOff.length),
        "Signed nothing": number(silent.length),
      }),
    ),
    regions.length > 0 &&
      card(
        "When each team last signed a fact",
        legend(fleet),
        el(
          "ul.regions",
          regions.map((region) => regionTile(fleet, region)),
        ),
      ),
    columns(
      [
        cutOff.length > 0 &&
          card(
            "Teams that are cut off",
            el("p.quiet", "No trusted key is left in them. Each device needs a rescue, in person."),
            rows(cutOff.slice(0, TEAMS_LISTED).map(cutOffRow)),
            andMore(cutOff),
          ),
        withoutAdmin.length > 0 &&
          card(
            "Teams that have no admin",
            el("p.quiet", "Each admin of such a team is revoked or cut off. Its coordinator can enroll another."),
            rows(withoutAdmin.slice(0, TEAMS_LISTED).map((team) => teamRow(fleet, team))),
            andMore(withoutAdmin),
          ),
        card(
          `Signed nothing in the last ${period(fleet)}`,
          silent.length > 0 && el("p.quiet", "Such a team may be out of reach, or may have had nothing to sign."),
          rows(
            silent.slice(0, TEAMS_LISTED).map((team) => teamRow(fleet, team)),
            `No ${withoutAdmin.length ? "other " : ""}trusted team has gone that long without signing.`,
          ),
          andMore(silent),
        ),
        card("Bulletins for the whole network", signerRows(fleet, roots)),
      ],
      card(
        `Growing fastest, in the last ${period(fleet)}`,
        keep.length > 0 && el("p.quiet", `Only within ${keep.join(", ")}. The rest is not kept here.`),
        rows(
          fleet.growing.map((growth) => growthRow(growth, fleet.growing[0].bytes)),
          "No trusted key’s fact here is that recent.",
        ),
      ),
    ),
  ];
}

function oneRegion(fleet, { signers, teams, cut_off, coordinator_cut_off, has_more, isKept, isWhole }) {
  if (!isKept) return card("Not kept here", el("p", "This device does not know its teams or its bulletins."));
  return columns(
    [
      coordinator_cut_off && banner("bad", "Its coordinator is revoked or cut off", "A root can enroll another."),
      card("Bulletins", signerRows(fleet, signers)),
      teams.length + cut_off.length > 0 && card("When each team last signed a fact", legend(fleet), squares(fleet, teams, cut_off)),
    ],
    card(
      "Its teams, by how long they have signed nothing",
      has_more && el("p.quiet", "It has too many to list, so its coordinator may be stolen."),
      rows(
        [...cut_off.map(cutOffRow), ...byLastSigned(teams).map((team) => teamRow(fleet, team))],
        isWhole ? "It has none." : "None of them is kept here.",
      ),
    ),
  );
}

function regionTile(fleet, { region, signers, teams, cut_off, coordinator_cut_off, has_more, isKept, isWhole }) {
  const link = el("a", { href: `#/fleet/${region}` }, region);
  if (!isKept) return el("li", el("div.title", link), badge("plain", "Not kept here"));
  const silent = teams.filter(isSilent).length;
  const size = el(
    "small",
    has_more && "Over ",
    count(teams.length + cut_off.length, "team"),
    !isWhole && " kept here",
    cut_off.length > 0 && `, ${number(cut_off.length)} cut off`,
    silent > 0 && `, ${number(silent)} signed nothing`,
  );
  return el(
    "li",
    el("div.title", link, size),
    coordinator_cut_off ? badge("bad", "Coordinator cut off") : bulletinBadge(fleet, signers[0]),
    teams.length + cut_off.length > 0 && squares(fleet, teams, cut_off),
  );
}

const states = (fleet) => ({
  today: "In the last day",
  recent: `In the last ${period(fleet)}`,
  unheard: "New, nothing yet",
  silent: "Signed nothing",
  no_admin: "No admin",
  cut_off: "Cut off",
});

function stateOf({ now, since }, { isCutOff, admin_cut_off, silent, last_signed }) {
  if (isCutOff) return "cut_off";
  if (admin_cut_off) return "no_admin";
  if (silent) return "silent";
  if (last_signed === null || last_signed < since) return "unheard";
  return now - last_signed < DAY ? "today" : "recent";
}

const legend = (fleet) =>
  el(
    "ul.legend",
    Object.entries(states(fleet)).map(([state, words]) => el("li", el(`span.square.${state}`), words)),
  );

function squares(fleet, trusted, cutOff) {
  const teams = [...trusted, ...cutOff.map((team) => ({ team, isCutOff: true }))];
  const inState = (state) => teams.filter((team) => stateOf(fleet, team) === state).length;
  const inWords = Object.entries(states(fleet)).map(([state, words]) => `${words}: ${inState(state)}`);
  return el(
    "div.squares",
    { role: "img", ariaLabel: inWords.join(". ") },
    teams.map((team) => el(`span.square.${stateOf(fleet, team)}`, { title: team.team })),
  );
}

const teamRow = ({ now }, { team, last_signed, enrolled, silent, admin_cut_off }) =>
  row(
    teamLink(team),
    last_signed === null ? `No fact by its trusted keys is here. Enrolled ${date(enrolled)}` : `Last signed ${age(now - last_signed)}`,
    admin_cut_off ? badge("bad", "No admin") : silent && badge("warn", "Signed nothing"),
  );

const cutOffRow = (team) => row(teamLink(team), undefined, badge("bad", "Cut off"));

const signerRows = (fleet, signers) =>
  rows(
    signers.map((signer) =>
      row(
        el("div.title", keyLink(signer.key), bulletinBadge(fleet, signer)),
        signer.bulletin && `It lists ${count(signer.bulletin.listed, "key")}.`,
      ),
    ),
    "It has no coordinator, so only a root’s bulletin can clear its keys.",
  );

function bulletinBadge(fleet, signer) {
  if (!signer) return badge("plain", "No coordinator");
  const words = signer.bulletin ? `Bulletin ${age(fleet.now - signer.bulletin.date)}` : "No bulletin here";
  return badge(isOld(fleet, signer) ? "warn" : "good", words);
}

function growthRow({ key, facts, bytes: size, busiest, busiest_bytes }, most) {
  const share = `${Math.floor((100 * busiest_bytes) / size)}% by `;
  return el(
    "li",
    el(
      "div.growth",
      keyLink(key),
      el("progress", { value: size / most, ariaLabel: bytes(size) }),
      el("small", `${bytes(size)} in ${count(facts, "fact")}. ${share}`, busiest === key ? "itself" : keyLink(busiest)),
    ),
  );
}

// What a fallen admin has signed is left out, so its team may only seem to have signed nothing.
const isSilent = ({ silent, admin_cut_off }) => silent && !admin_cut_off;

const isOld = ({ now }, { bulletin }) => !bulletin || now - bulletin.date > OLD_BULLETIN;

const period = ({ now, since }) => duration(now - since);

const byLastSigned = (teams) => [...teams].sort((a, b) => b.silent - a.silent || a.last_signed - b.last_signed);
