# LV112: One old verifier failed half of all dated reads

Status: fixed

- **Found by** a model tester, on 80eb7e1.
- **Showed:** during an upgrade, `statement --since` exited with "too old" beside an upgraded verifier.
- **Cause:** all three clients checked the answer only after they had chosen it.
- **Fix:** the check is part of each attempt, and such a verifier counts as one that cannot know. The read fails once all do.
- **Cost:** with one old verifier up and the others down, the read waits for its deadline.
- **Tests:** `client.TestADatedReadPassesOverAVerifierThatIsTooOld`, and one in each other client.
