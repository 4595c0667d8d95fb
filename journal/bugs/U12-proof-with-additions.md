# U12: `proof check` passed what it had not proved

Status: fixed

- **Showed:** a balance after the JSON passed, as did `"account":3,"ACCOUNT":1`. With no network named, a hidden `.quayside` that came with the proof vouched for it.
- **Cause:** the decoder stops at the first value, folds case and keeps the last of two fields. The default network is a folder in the working directory.
- **Fix:** anything after the proof, and any repeated or misspelt field, is refused. The default folder is taken only for a devnet, and the result says that it is one.
- **Test:** `jobs.TestCommandsDoWhatTheyReport`, "additions to a proof", and `cli.TestAHiddenFolderDoesNotVouchForARealChain`.
- **Cost:** a real chain kept in `.quayside` must be named with `--genesis`.
- **Second reading:** read the decoder's checks; the earlier release's tutorial still checks its proof.
