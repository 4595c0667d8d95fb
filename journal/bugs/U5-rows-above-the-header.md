# U5: rows above a header were dropped

Status: fixed

- **Showed:** a sorted file lost the rows above its header. The first case was refused already, but `pay` still dropped a row there with the account `1,002`, a short row or a cell of two lines, and `init` dropped an asset.
- **Cause:** a line counted as a row only if it parsed alone, was of full width, and began with plain digits.
- **Fix:** a line is refused as a row if two wanted columns have digits and the first is a number or one word. It is read leniently, over several lines.
- **Test:** `sheet.TestNoRowIsLostAboveOrInsideTheHeader` and `cli.TestNoAssetIsLostAboveTheHeader`.
- **Cost:** a title such as `Q1,2027` is refused too, by its row.
- **Second reading:** read the test for a row's shape against sorted files and titles; no fault found.
