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
const SILENT_LISTED = 8;

// With the name of a region, it shows that one alone, with all its teams.
export async function fleetView(name, { keep }) {
  const fleet = await get("fleet");
  for (const one of fleet.regions) {
    one.isWhole = !keep.length || keep.some((scope) => holds(scope, one.region));
    one.isKept = one.isWhole || keep.some((scope) => holds(one.region, scope));
  }
  const region = fleet.regions.find(({ region }) => region === name);
  if (name && !region) return headline("plain", "No such region", "No trusted key is enrolled there.");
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
    name ? oneRegion(fleet, region) : allRegions(fleet),
  ];
}

function allRegions(fleet) {
  const regions = fleet.regions.filter(({ region }) => region);
  const roots = fleet.regions.find(({ region }) => !region)?.signers ?? [];
  const teams = regions.flatMap(({ teams }) => teams);
  const silent = byLastSigned(teams.filter(({ silent }) => silent));
  return [
    el(
      "section.card",
      figures({
        Regions: number(regions.length),
        "Bulletin overdue": number(regions.filter(({ isKept, signers: [first] }) => isKept && first && isOld(fleet, first)).length),
        Teams: number(teams.length),
        Silent: number(silent.length),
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
        card(
          "Silent longest",
          silent.length > 0 && el("p.quiet", "A silent team may be out of reach, or may have had nothing to sign."),
          rows(
            silent.slice(0, SILENT_LISTED).map((team) => teamRow(fleet, team)),
            "No team is silent.",
          ),
          silent.length > SILENT_LISTED &&
            el("p.quiet", `And ${number(silent.length - SILENT_LISTED)} more. Each region’s page lists its own.`),
        ),
        card("Bulletins for the whole network", signerRows(fleet, roots)),
      ],
      card(
        `Growing fastest, in the last ${period(fleet)}`,
        rows(
          fleet.growing.map((growth) => growthRow(growth, fleet.growing[0].bytes)),
          "No trusted key’s fact here is that recent.",
        ),
      ),
    ),
  ];
}

function oneRegion(fleet, { signers, teams, has_more, isKept, isWhole }) {
  if (!isKept) return card("Not kept here", el("p", "This device does not know its teams or its bulletins."));
  return columns(
    [
      card("Bulletins", signerRows(fleet, signers)),
      teams.length > 0 && card("When each team last signed a fact", legend(fleet), squares(fleet, teams)),
    ],
    card(
      "Its teams, the longest silent first",
      has_more && el("p.quiet", "It has too many to list, so its coordinator may be stolen."),
      rows(
        byLastSigned(teams).map((team) => teamRow(fleet, team)),
        isWhole ? "It has none." : "None of them is kept here.",
      ),
    ),
  );
}

function regionTile(fleet, { region, signers, teams, has_more, isKept, isWhole }) {
  const link = el("a", { href: `#/fleet/${region}` }, region);
  if (!isKept) return el("li", el("div.title", link), badge("plain", "Not kept here"));
  const silent = teams.filter(({ silent }) => silent).length;
  const size = el("small", has_more && "Over ", count(teams.length, "team"), !isWhole && " kept here", silent > 0 && `, ${number(silent)} silent`);
  return el(
    "li",
    el("div.title", link, size),
    bulletinBadge(fleet, signers[0]),
    teams.length > 0 && squares(fleet, teams),
  );
}

const states = (fleet) => ({
  today: "In the last day",
  recent: `In the last ${period(fleet)}`,
  unheard: "New, nothing yet",
  silent: "Silent",
});

function stateOf({ now, since }, { silent, last_signed }) {
  if (silent) return "silent";
  if (last_signed === null || last_signed < since) return "unheard";
  return now - last_signed < DAY ? "today" : "recent";
}

const legend = (fleet) =>
  el(
    "ul.legend",
    Object.entries(states(fleet)).map(([state, words]) => el("li", el(`span.square.${state}`), words)),
  );

function squares(fleet, teams) {
  const inState = (state) => teams.filter((team) => stateOf(fleet, team) === state).length;
  const inWords = Object.entries(states(fleet)).map(([state, words]) => `${words}: ${inState(state)}`);
  return el(
    "div.squares",
    { role: "img", ariaLabel: inWords.join(". ") },
    teams.map((team) => el(`span.square.${stateOf(fleet, team)}`, { title: team.team })),
  );
}

const teamRow = ({ now }, { team, last_signed, enrolled, silent }) =>
  row(
    teamLink(team),
    last_signed === null ? `No fact of it is here. Enrolled ${date(enrolled)}` : `Last signed ${age(now - last_signed)}`,
    silent && badge("bad", "Silent"),
  );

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

const isOld = ({ now }, { bulletin }) => !bulletin || now - bulletin.date > OLD_BULLETIN;

const period = ({ now, since }) => duration(now - since);

const byLastSigned = (teams) => [...teams].sort((a, b) => b.silent - a.silent || a.last_signed - b.last_signed);
