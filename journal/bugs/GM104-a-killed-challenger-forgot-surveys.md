# GM104: A challenger that was killed forgot surveys that it owed

Status: fixed

**How it showed.** A model tester found it, on 80eb7e1. A watcher on a slow disk was given a key, and killed just after it wrote an index. It came back with up to 57 surveys missing, which `unsurveyed` did not count.

**Cause.** A batch was marked as surveyed once its files were queued. The index saves that mark, and does not go through the queue.

**Fix.** The mark goes through the queue, behind the files.

**Test.** `replay.TestASurveyIsOwedUntilItIsOnDisk`.

**Cost.** The alert lasts until the disk has caught up.
