// Bundles the explorer and the phone app. Both results are committed, so that Go alone can build the binary.
import { readdir, readFile, rm, writeFile } from "node:fs/promises";
import { join } from "node:path";
import { build, type Metafile } from "esbuild";

/** The licence of each package that went into a bundle. */
async function licences(metafile: Metafile): Promise<string> {
  const used = Object.values(metafile.outputs).flatMap(({ inputs }) => Object.keys(inputs));
  const folders = new Set(used.flatMap((path) => /^.*node_modules\/(?:@[^/]+\/)?[^/]+/.exec(path) ?? []));
  const notices = [];
  for (const folder of [...folders].sort()) {
    const about = JSON.parse(await readFile(join(folder, "package.json"), "utf8")) as { name: string; license: string };
    const file = (await readdir(folder)).find((name) => /^licen[cs]e/i.test(name));
    notices.push(`${about.name}: ${about.license}\n\n${file ? await readFile(join(folder, file), "utf8") : ""}`);
  }
  return notices.join("\n----\n\n");
}

async function bundle(outdir: string, ...entryPoints: string[]): Promise<void> {
  await rm(outdir, { recursive: true, force: true });
  const { metafile } = await build({
    entryPoints,
    outdir,
    entryNames: "[name]",
    assetNames: "[name]",
    loader: { ".html": "copy", ".svg": "copy", ".json": "copy", ".woff2": "file" },
    bundle: true,
    splitting: true,
    minify: true,
    format: "esm",
    target: "es2022",
    legalComments: "none",
    metafile: true,
  });
  await writeFile(join(outdir, "licences.txt"), await licences(metafile));
}

await bundle("static", "src/app.tsx", "src/index.html", "src/icon.svg");
await bundle("app/static", "app/src/main.tsx", "app/src/manifest.json", "src/icon.svg");
