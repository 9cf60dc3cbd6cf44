# Review of the tests of foreign disks

A model that had written none of it read the changes from e8ea117e to 4d82a9b6 in `ForeignDiskTest`, `DiskEvidenceTest` and their model classes.

**No check for lost data became weaker.** `findLoss` is unchanged, and runs also after a permitted wait. The four chosen cases of two old disks are all in the exhaustive test that replaced them.
The model now passes added members and `GroupGrowth.isAnswerRelevant` to the real code, as `RecoveryGate` does.

**The checks of availability did.** They follow a [fix of lost writes](bugs/previous-hosts-supersede-current-disk.md), and the new waits have [a twin](bugs/old-disk-beside-lagging-one.md#a-later-stores-disk-without-its-record) in which serving loses data.

| Change | Finding | Repair |
|---|---|---|
| `twoDisksOfALaterStoreDoNotVouchForEachOther` no longer gave the other store sync records | Its disks needed no record, so the case of a *missing* one, which the fix had changed, no longer ran with real files | It runs with both kinds of disk |
| It expects a wait after a joint restart, and then erases the foreign disks | The erasure also hid a foreign disk that had set itself aside during the wait | It checks first that nothing was moved |
| `isAmbiguous` permits a wait for a later store or a clone without its record, also at an added member | Needed for each of those kinds, except for a clone that ran before the original's restarts, which never waited | That wait is forbidden |
| The remedy also empties added members | Sound. It never empties a current disk | None |

**What stays loose.** `isAmbiguous` permits a wait and does not demand one. I counted the runs that it covers: 125,254 waited, and 137,074 served anyway, or 121,438 after the repair. A change that made one of those wait would pass.
The wait for an old disk is [gone](bugs/old-disk-beside-lagging-one.md), with its permission.
