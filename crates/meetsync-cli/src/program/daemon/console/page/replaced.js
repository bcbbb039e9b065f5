// The keys below this device that are still trusted, although their devices have taken others.

import { get } from "./api.js";
import { button, card, el, row, rows, who } from "./parts.js";
import { askToRevoke } from "./revoke.js";

const SHOWN = 10;

const toRow = ({ key, by, was_admin }) =>
  row(
    who(key),
    ["Replaced by ", who(by), was_admin && ". It may be an admin's, so hand over first"],
    button("link", "Revoke…", () => askToRevoke(key)),
  );

export async function replacedKeys({ keep, caught_up }) {
  const replaced = await get("replaced-keys").catch(() => ({ keys: [], heard_late: [], is_complete: false }));
  // A device that holds only some facts can never rule such keys out, and says elsewhere what it lacks.
  const isUnread = !replaced.is_complete && !replaced.keys.length && caught_up && !keep.length;
  return [
    newKeys(replaced.heard_late),
    earlierKeys(replaced),
    isUnread && el("p.quiet", "This device could not check whether any earlier key of a device below it is still trusted."),
  ];
}

function newKeys(moves) {
  if (!moves.length) return undefined;
  return card(
    "Revoked here, but still trusted under a new key",
    el("p.quiet", "If such a device is stolen, have its new key revoked too."),
    rows(moves.map(({ key, by }) => row(who(by), ["Was ", who(key)]))),
  );
}

function earlierKeys({ keys, is_complete }) {
  if (!keys.length) return undefined;
  return card(
    "Earlier keys that are still trusted",
    el("p.quiet", "Their devices have erased them, but a backup may hold one."),
    rows(keys.slice(0, SHOWN).map(toRow)),
    (keys.length > SHOWN || !is_complete) && el("p.quiet", "There may be more."),
  );
}
