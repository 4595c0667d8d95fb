# L3: a carrier could not leave with the operator gone

Status: fixed

- **How it showed.** The docs needed four tools and a bond that never came back, and `--wait` counted down for ever.
- **Cause.** No command did the whole job.
- **Fix.** `quayside leave` does, says what it lacks, and lets a friend pay.
- **Test.** `jobs.TestLeaving`. With the fix undone, the run cannot follow the page.
- **Cost.** It may need a bond for a window.
- **Other options, failed attempts and later readings:** [leaving](../leaving.md), [failed-before](../failed-before.md).
