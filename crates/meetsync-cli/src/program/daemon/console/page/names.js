// What keys are called. Views name keys by their digits alone, and `nameKeys` adds the rest before anything is shown.

import { get, post } from "./api.js";
import { badge, el, present, scopeName, short } from "./parts.js";

const WARNINGS = { mixed_scripts: "Mixed alphabets", look_alike: "Looks like another" };

export const summaries = async (keys) => (await post("summaries", { keys })).keys;

export async function nameKeys(nodes) {
  const holders = nodes.filter((node) => node instanceof Element);
  const places = holders.flatMap((node) => [...node.querySelectorAll(".who")]);
  if (!places.length) return nodes;
  // A slip in the file of nicknames must not stand between an admin and a revocation.
  const [found, { names }] = await Promise.all([
    summaries([...new Set(places.map((place) => place.title))]).catch(() => []),
    get("names").catch(() => ({ names: {} })),
  ]);
  const known = new Map(found.map((summary) => [summary.key, summary]));
  const nicknames = new Map(Object.entries(names).map(([name, key]) => [key, name]));
  for (const place of places) {
    const key = place.title;
    place.replaceChildren(...present(fullName(key, nicknames.get(key), known.get(key) ?? {})));
  }
  return nodes;
}

// Anyone can copy a label, and two devices may use one nickname for different keys. So the scope and the digits stay.
function fullName(key, nickname, { caption, label_warning, role, scope }) {
  // The caption has the label with all that is invisible, or could turn the text around, spelt out.
  const label = caption?.slice(1, caption.lastIndexOf('"'));
  const words = [nickname && `${nickname} `, label && [el("q", el("bdi", label)), " "]];
  const digits = el("span.key", short(key));
  return [
    (nickname || label) && el("span.called", words),
    el(nickname || label ? "span.aside" : "span", digits, role && ` · ${role} of ${scopeName(scope)}`),
    label_warning && badge("warn", WARNINGS[label_warning]),
  ];
}
