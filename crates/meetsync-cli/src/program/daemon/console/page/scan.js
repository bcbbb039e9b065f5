// Reading a QR code: with the camera, from a photo, or as text. The device decodes it, and says what it asks for.

import { upload } from "./api.js";
import { askToEnroll } from "./enroll.js";
import { actions, cancel, failure, step } from "./flow.js";
import { askToCosign, takeCosignature } from "./guardians.js";
import { button, el } from "./parts.js";
import { askToImport } from "./reach.js";
import { askToBeRescued } from "./rescue.js";

// A function, since these modules and this one import each other.
const nextSteps = () => ({
  request: askToEnroll,
  invitation: askToBeRescued,
  petition: askToCosign,
  cosignature: takeCosignature,
  bundle: askToImport,
  paper: askToImport,
});

// Enough for the largest code. A whole photo would take the device many megabytes, and tell where it was taken.
const MAX_PIXELS = 1600;
const FRAME_PAUSE_MS = 200;

export const scanAnything = () =>
  scan("Scan a code", "Any code from another device. You will see what it asks for before anything happens.");

export const scan = (title, advice) =>
  step(title, () => {
    const outcome = el("div.outcome");
    // The device says `bad_request` of a code that it has read.
    const fail = (error) =>
      outcome.replaceChildren(failure(error.code === "bad_request" ? "This code cannot be used here" : "No code was read", error));
    // The dialog may have moved on meanwhile.
    const goOn = (found) => outcome.isConnected && nextSteps()[found.kind](found);
    const video = el("video", { hidden: true, muted: true, playsInline: true, ariaLabel: "What the camera sees" });
    const camera = button("link.solid.wide", "Use the camera", () => {
      camera.hidden = true;
      outcome.replaceChildren();
      film(video)
        .then(goOn, fail)
        .finally(() => (camera.hidden = false));
    });
    const photo = el("input", { type: "file", accept: "image/*", onchange: readPhoto });
    function readPhoto() {
      outcome.replaceChildren(el("p.quiet", "Reading the photo…"));
      createImageBitmap(photo.files[0])
        .then(readOnAnyGround)
        .then(goOn, fail);
      photo.value = "";
    }
    const text = el("textarea", { rows: 3, ariaLabel: "The code as text", spellcheck: false, autocapitalize: "none" });
    return [
      el("p", advice),
      video,
      navigator.mediaDevices && camera,
      el("label.button.wide", photo, "Take or choose a photo"),
      el(
        "details",
        el("summary", "Paste it as text"),
        text,
        button("link", "Read the text", () => read(text.value).then(goOn, fail)),
      ),
      outcome,
      actions(cancel()),
    ];
  });

const read = (body) => upload("/console/scan", body);

// A transparent code in a middle shade, as most colours are, does not show on grey.
const readOnAnyGround = (image) =>
  readPicture(image, image.width, image.height).catch((error) => {
    if (error.code !== "not_found") throw error;
    return readPicture(image, image.width, image.height, "white");
  });

async function readPicture(source, width, height, ground = "grey") {
  const scale = Math.min(1, MAX_PIXELS / Math.max(width, height));
  const canvas = el("canvas", { width: width * scale, height: height * scale });
  // A JPEG has no transparency. On grey, both a black and a white code show.
  const pen = Object.assign(canvas.getContext("2d"), { fillStyle: ground });
  pen.fillRect(0, 0, canvas.width, canvas.height);
  pen.drawImage(source, 0, 0, canvas.width, canvas.height);
  // Not `toBlob`, which waits until the browser is idle, for seconds if need be.
  const jpeg = atob(canvas.toDataURL("image/jpeg", 0.9).split(",")[1]);
  return read(Uint8Array.from(jpeg, (byte) => byte.charCodeAt(0)));
}

// Until a code is read, or the video has left the page.
async function film(video) {
  const wanted = { video: { facingMode: "environment", width: { ideal: MAX_PIXELS } } };
  const stream = await navigator.mediaDevices.getUserMedia(wanted).catch(() => {
    throw new Error("the browser did not allow the camera. Take a photo instead");
  });
  try {
    Object.assign(video, { srcObject: stream, hidden: false });
    await video.play();
    while (video.isConnected) {
      try {
        return await readPicture(video, video.videoWidth, video.videoHeight);
      } catch (error) {
        if (error.code !== "not_found") throw error;
      }
      await new Promise((done) => setTimeout(done, FRAME_PAUSE_MS));
    }
  } finally {
    video.hidden = true;
    stream.getTracks().forEach((track) => track.stop());
  }
}
