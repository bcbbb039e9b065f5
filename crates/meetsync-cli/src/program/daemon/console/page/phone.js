// Letting a phone in. docs/cli.md says what this protects against.

import { get, post } from "./api.js";
import { actions, cancel, failure, step } from "./flow.js";
import { banner, button, el, rows } from "./parts.js";
import { qrCode } from "./qr.js";

// Nobody can make a certificate that matches in so many, and people do compare so few.
const PAIRS_COMPARED = 8;

export const openOnPhone = () =>
  step("Open on a phone", async () => {
    const { addresses } = await get("/console/phone");
    if (!addresses.length) throw new Error("this device is on no local network. Join the phone's Wi-Fi or hotspot");
    return [
      el(
        "p",
        "One phone on the same Wi-Fi or hotspot will be able to do all that you can do here, once you have typed the six digits that it shows. Which of this device's addresses is on that network?",
      ),
      rows(
        addresses.map((address) =>
          el(
            "li",
            button("choice", address, () => showLink(address)),
          ),
        ),
      ),
      actions(cancel()),
    ];
  });

const showLink = (address) =>
  step("Open on a phone", async () => {
    const { url, fingerprint } = await post("/console/phone", { address });
    return [
      el(
        "p",
        "Scan this with the phone's camera. It works once. The phone will warn that the connection is not private.",
      ),
      banner(
        "warn",
        "Go on only if the fingerprint matches",
        "On the phone, tap the warning by the address, or “Show details”, and view the certificate. Its SHA-256 fingerprint must begin ",
        el("code.fingerprint", fingerprint.split(" ").slice(0, PAIRS_COMPARED).join(" ")),
      ),
      await qrCode(url),
      el(
        "p.quiet",
        "Another fingerprint means that someone is posing as this device. If the phone warns again later, compare again.",
      ),
      actions(cancel("Close"), button("link.solid", "Type the phone’s digits", askForDigits)),
    ];
  });

const askForDigits = () =>
  step("Let the phone in", () => {
    const digits = el("input", { inputMode: "numeric", autocomplete: "off" });
    const outcome = el("div.outcome");
    const go = button("link.solid", "Let it in", async () => {
      go.disabled = true;
      try {
        await post("/console/pairing", { digits: digits.value });
        step("The phone is in", () => [el("p", "It can now do all that you can do here."), actions(cancel("Done"))]);
      } catch (error) {
        outcome.replaceChildren(failure("It was not let in", error));
        go.disabled = false;
      }
    });
    return [
      banner("warn", "Type only digits that YOUR phone shows", "Never take them from someone else. A wrong entry closes the link."),
      el("label.field", "The six digits", digits),
      outcome,
      actions(cancel(), go),
    ];
  });

// What a phone shows until it is paired.
export const pairingView = (digits) =>
  el(
    "section.card",
    el("h1", "Type these digits on the device"),
    el("code.digits", digits.replace(/^.../, "$& ")),
    el("p", "This phone can do nothing until then. A wrong entry closes the link."),
  );
