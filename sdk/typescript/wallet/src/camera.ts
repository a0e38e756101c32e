// Reading a QR code with the camera. No picture leaves this page.

import decodeQR from "qr/decode.js";
import { sleep } from "../../src/time.ts";
import { button, explain, h, Plain, warning } from "./dom.ts";

/** The pause between frames. A few a second feel instant, and leave a phone cool. */
const FRAME_MS = 120;
/** A signed link's code is about 80 modules wide, and needs three or four pixels for each. */
const WANTED_WIDTH = 1920;

/** The parts of a screen that reads one code. Show them at once. */
export function camera(advice: string, onCode: (text: string) => Promise<void>): HTMLElement[] {
  const alert = warning();
  const video = h("video", { playsInline: true, muted: true, ariaLabel: "What the camera sees" });
  const viewfinder = h("div", { className: "viewfinder" }, video);
  const hint = h("p", {}, advice);

  // This opens a phone's own camera, which works even where a page may not have a live picture.
  const picker = h("input", { type: "file", accept: "image/*", hidden: true });
  picker.onchange = async () => {
    const picture = await createImageBitmap(picker.files![0]!).catch(() => undefined);
    const text = picture && read(picture, picture.width, picture.height, Infinity);
    picker.value = "";
    if (text) await onCode(text);
    else alert.textContent = "There is no QR code that can be read in that picture. Try again from closer.";
  };

  watch(video).then(
    (text) => (text ? onCode(text) : undefined),
    (error) => {
      viewfinder.hidden = hint.hidden = true;
      alert.textContent = explain(error);
    },
  );
  return [viewfinder, hint, alert, picker, button("Use a photo", "", () => picker.click())];
}

/** The first code that the camera sees. The camera stops then, or as soon as `video` has left the screen. */
async function watch(video: HTMLVideoElement): Promise<string | undefined> {
  if (!navigator.mediaDevices)
    throw new Plain("Only a page on HTTPS may use the camera. Take a photo instead.");
  const stream = await navigator.mediaDevices
    .getUserMedia({ video: { facingMode: "environment", width: { ideal: WANTED_WIDTH } } })
    .catch(() =>
      Promise.reject(new Plain("The camera is missing, or not allowed. Allow it, or use a photo.")),
    );

  try {
    video.srcObject = stream;
    await video.play();
    for (; video.isConnected; await sleep(FRAME_MS)) {
      const text = read(video, video.videoWidth, video.videoHeight, FRAME_MS);
      if (text) return text;
    }
  } finally {
    for (const track of stream.getTracks()) track.stop();
  }
}

function read(picture: CanvasImageSource, width: number, height: number, timeLimit: number) {
  const canvas = h("canvas", { width, height }).getContext("2d", { willReadFrequently: true })!;
  try {
    canvas.drawImage(picture, 0, 0);
    return decodeQR(canvas.getImageData(0, 0, width, height), { effort: Infinity, timeLimit });
  } catch {
    // Most frames hold no code.
    return undefined;
  }
}
