# `pulse up` ignored the later sync records of `pulse run`

- **Found by:** a model tester.
- **Symptom:** One file ran with `up`, then with `run`, and then with `up` from three old disks, which served without the later writes.
- **Cause:** `up` imported a record only if the state directory had none.
- **Fix:** It keeps the later one.
- **Open:** `pulse run` with the original file does not know the state directory, so that is a case of [missing records](two-old-disks.md). The record's path in the data directory would refuse every copied state directory. A symbolic link beside the file would stop the recording once the state directory is deleted.
- **Test:** `StateDirectoryTest.refusesCopiesFromBeforeTheLastRunUnderASupervisor`
- **Cost:** None.
