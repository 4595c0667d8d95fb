# U18: small untruths in the command line

Status: fixed

- **Showed:** `--json` printed no object for a mistake in the flags. A heading of two lines was refused. A reference's escape codes reached the results file. `--out` made a 0600 file 0644, and replaced a link. A second `watch`, though refused, removed the first one's key link.
- **Cause:** errors of the parser went around `Output`; the header was sought line by line; outputs were written like a node's files; `watch` wrote its home before the verifier locked it.
- **Fix:** those errors take the usual way. A header may span lines, unless its quotes hold rows. `pay` refuses a reference with a control character, since changing it in the results would make it another. `outfile` keeps modes and links. `watch` locks its folder first.
- **Test:** `cli.TestAMistakeInTheFlagsIsJSONToo`, `sheet.TestFilesAsTheyAreSaved`, `outfile.TestLinksModesAndPipesStay` and `jobs.TestCommandsDoWhatTheyReport`.
- **Second reading:** read against its cause; no fault found.
