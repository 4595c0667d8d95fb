# RU540: revoking an old number ended the key's new one, and said that nothing had changed

Status: fixed

- **Found by** a second reader of [RU500](RU500-a-key-outlived-one-of-its-numbers.md), whose fix caused it, on real processes.
- **Showed:** key 4 was revoked, and added again as 6. `key revoke 4` ended 6, and said "Key 4 was already revoked".
- **Cause:** the words were chosen before the command looked for other numbers.
- **Fix:** it says that the key also worked under another number. It still ends that, or an interrupted revocation could not be repeated.
- **Test:** "a key with two numbers" in `jobs.TestCommandsDoWhatTheyReport`.
