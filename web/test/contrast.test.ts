import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { test } from "node:test";

/** As WCAG 2 defines it. */
function luminance(rgb: number[]): number {
  const [r = 0, g = 0, b = 0] = rgb.map((c) => (c <= 0.04045 ? c / 12.92 : ((c + 0.055) / 1.055) ** 2.4));
  return 0.2126 * r + 0.7152 * g + 0.0722 * b;
}

test("every badge has a contrast of 4.5 or more, in light and dark", () => {
  const theme = readFileSync(new URL("../src/styles/theme.css", import.meta.url), "utf8");
  const share = Number(/var\(--tone\) (\d+)%/.exec(theme)?.[1]) / 100;
  for (const scheme of theme.split("prefers-color-scheme: dark")) {
    const colour = (name: string) =>
      (new RegExp(`--${name}: #(..)(..)(..)`).exec(scheme) ?? []).slice(1).map((hex) => parseInt(hex, 16) / 255);
    for (const tone of ["good", "bad", "warn", "info", "plain"]) {
      for (const ground of ["page", "card"]) {
        const wash = colour(ground).map((c, i) => (1 - share) * c + share * (colour(tone)[i] ?? 0));
        const both = [colour(tone), wash].map((rgb) => luminance(rgb) + 0.05);
        const contrast = Math.max(...both) / Math.min(...both);
        assert.ok(contrast >= 4.5, `${tone} on the ${ground} has ${contrast}`);
      }
    }
  }
});
