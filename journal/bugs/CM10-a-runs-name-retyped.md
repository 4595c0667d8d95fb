# CM10: `pay` paid a file again when its run's name was typed another way

Status: fixed

- **Showed:** `pay c.csv --new March`, and then `--new march`, paid every row twice and exited with 0.
- **Cause:** the name goes into the rows' references, but only references from the file were looked up in other spellings.
- **Fix:** a name goes into references in one spelling: its letters in lower case and its numbers with no leading zeros, whatever punctuation stood between them. A name that this could confuse with another, such as `A+`, is refused. So is `pay`, which runs with no name go by.
- **Also:** `--new` stopped at a row that equalled a plain transfer, and advised putting back the reference `""`. It now pays it, as the user said.
- **Failed attempt:** looking up a few spellings of the name. A second reading found that it missed `March Payroll` retyped as `march payroll`, and `2027-02` as `2027-2`. Those paid again with `--rest`, and long or non-ASCII names with no question. Folding only case and zeros left the same true of `2027/02`.
- **Test:** `payrun.TestARunsNameTypedAnotherWayPaysNobodyAgain`.
- **Cost:** statements show `May 02 Payroll` as `may-2-payroll`, and `1.05` and `1/5` name one run.

Second reading: on real processes, eight retypings with other punctuation, case, zeros, wide digits or combining accents paid nobody again. `GROSSKUNDEN MÄRZ` after `Großkunden März` paid again with no question, since ß has no single capital. Names now go through Unicode's full case folding, and the test has that case.

Second reading, of that: `GROSSKUNDEN` now pays nobody again, and the changed test only gained cases. But the folding makes two characters of the Turkish İ.
So `İZMİR` after `İzmir`, and `Nisan` after `NİSAN`, paid again with no question, where the build before it paid once.
That folding made `İZMİR` differ from `İzmir`, as a tester of the fix found. Names now go to capitals and back before they are folded.

Second reading, of that: on real processes, eight pairs of names, with the four that showed it, paid once, as did Greek and German ones. The changed test only gained cases.
`İzmir Şube` still paid again after Python had put it in small letters, which makes `i` and a combining dot of İ. The build of 0cd8847 does so too.
That dot is now dropped, and the test has the case.

Second reading, of that: on real processes, eight pairs of names paid once, among them the two that showed it, others with the dotted name first, and Greek and German ones.
Two pairs of different names were each paid twice, as they should be. The changed test only gained a case.
