// Drawing a QR code.

import encodeQR from "qr";
import { h } from "./dom.ts";

export function qrCode(text: string, alt: string, className = "code"): HTMLImageElement {
  const drawing = encodeQR(text, "svg", { border: 4 });
  return h("img", { className, alt, src: `data:image/svg+xml,${encodeURIComponent(drawing)}` });
}
