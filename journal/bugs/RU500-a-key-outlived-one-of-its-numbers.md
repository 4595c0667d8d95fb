# RU500: a key that was added twice outlived its revocation by number

Status: fixed

- **Found by** a model tester, on real processes.
- **Showed:** after `key add` twice, `key revoke 4` said "revoked", and the key paid 5,000 USD.
- **Cause:** a revocation by number never looked for the key's other entries.
- **Fix:** it now revokes the public key if another entry works, unless that is the signer's own. To refuse the second `key add` would miss two that race, and those of programs.
- **Cost:** two more reads. The command can no longer end just one of a key's numbers, which a program still can.
- **Test:** "a key with two numbers" in `jobs.TestCommandsDoWhatTheyReport`. With the fix taken out it fails, since the key still pays.

Second reading: an old number revoked a newer one and said that nothing had changed, which is [RU540](RU540-an-old-number-revoked-a-new-one-in-silence.md).
