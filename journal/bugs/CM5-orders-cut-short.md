# CM5: `order list` left orders out in silence

Status: fixed

- **Showed:** by reading: past one answer's worth of orders, the text looked complete.
- **Cause:** the command ignored the answer's `more`.
- **Fix:** it says that there are more.
- **Test:** `cli.TestAListOfOrdersSaysThatItIsCutShort`.
