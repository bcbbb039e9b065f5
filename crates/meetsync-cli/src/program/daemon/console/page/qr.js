// Showing a QR code.

import { post } from "./api.js";
import { el } from "./parts.js";

const SVG = "http://www.w3.org/2000/svg";
// The white border that readers need, in modules.
const BORDER = 4;

function svg(tag, attributes) {
  const node = document.createElementNS(SVG, tag);
  for (const [name, value] of Object.entries(attributes)) node.setAttribute(name, value);
  return node;
}

export async function qrCode(text) {
  const { rows } = await post("/console/qr", { text });
  const runs = rows.flatMap((row, y) =>
    [...row.matchAll(/#+/g)].map(
      ({ index, 0: { length } }) => `M${index + BORDER} ${y + BORDER}h${length}v1h-${length}z`,
    ),
  );
  const size = rows.length + 2 * BORDER;
  const picture = svg("svg", { class: "qr", viewBox: `0 0 ${size} ${size}`, role: "img", "aria-label": "QR code" });
  picture.append(svg("path", { d: runs.join("") }));
  return picture;
}

// The text is there for a device with no camera, or a messenger. Some tickets are too long for a code.
export async function showTicket(text) {
  const picture = await qrCode(text).catch(() => undefined);
  const asText = el("details", { open: !picture }, el("summary", "Show it as text"), el("code.command", text));
  return [picture, asText];
}
