// Bundles the explorer into static/, which is committed so that Go alone can build the binary.
import { readdir, readFile, rm, writeFile } from "node:fs/promises";
import { join } from "node:path";
import { build } from "esbuild";

await rm("static", { recursive: true, force: true });
const { metafile } = await build({
  entryPoints: ["src/app.tsx", "src/index.html", "src/icon.svg"],
  outdir: "static",
  assetNames: "[name]",
  loader: { ".html": "copy", ".svg": "copy", ".woff2": "file" },
  bundle: true,
  minify: true,
  format: "esm",
  target: "es2022",
  legalComments: "none",
  metafile: true,
});

// The bundle carries the licence of each package that went into it.
const used = Object.values(metafile.outputs).flatMap(({ inputs }) => Object.keys(inputs));
const folders = new Set(used.flatMap((path) => /^.*node_modules\/(?:@[^/]+\/)?[^/]+/.exec(path) ?? []));
const notices = [];
for (const folder of [...folders].sort()) {
  const about = JSON.parse(await readFile(join(folder, "package.json"), "utf8")) as { name: string; license: string };
  const file = (await readdir(folder)).find((name) => /^licen[cs]e/i.test(name));
  notices.push(`${about.name}: ${about.license}\n\n${file ? await readFile(join(folder, file), "utf8") : ""}`);
}
await writeFile("static/licences.txt", notices.join("\n----\n\n"));
