# U13: a rotation and a decree kept the posting key, and reported success

Status: fixed

- **Showed:** the guide's rotation, followed a second time, reused `next.key` and printed "The posting key is now". Its decree for a stolen key was "enacted".
- **Cause:** the guide went on after `key new` failed, and left `next.key` behind. Neither command compared the new key with the old.
- **Fix:** `rotate`, the draft and `decree send` refuse the key in force. A repeat of one that worked says that nothing was sent. The guide stops at any failure, and removes `next.key` at its end.
- **Test:** `govern.TestAKeyIsNotReplacedByItself` and `operate.TestARestoreFromBeforeTwoRotationsPostsAgain`.
- **Second reading:** rotated twice to one key, and sent a decree that a rotation had overtaken. Each said what was so.
