# VE33: history left no room for an image of a grown state

Status: fixed

**How it showed.** By reading. History fills the disk down to a reserve, which was 1 GiB and 100 bytes for each opening account. An image takes up to 73 bytes for each cell. One that does not fit stops the node, and is due again after each start.

**Fix.** The reserve has room for two images of the present state, and is renewed at each batch.

**Tests.** `verifier.TestHistoryLeavesRoomForAnImageOfTheStateAsItGrows` checks the reserve. Only a watcher now stops for a full disk: `replay.TestAChallengerDuelsOnWhileAnImageWaitsForRoom` shows a challenger playing on, and finishing the image once there is room.
