# The archives' README did not fit them

- **Found by:** a model tester who installed from the archives.
- **Symptom:** The README named `bin/maven`, which an archive lacks, and 45 of 473 relative links were dead, among them those to the Helm chart and the load balancers' configurations.
- **Cause:** The archives had the clone's README and `docs/`, but few of the files that those link to.
- **Fix:** They have a README of their own, and the journal, `deploy/`, all examples and the other linked files.
- **Test:** `.ci/check-archive-links`, which `.ci/check-packages` runs on both unpacked archives. It checks files, not anchors, and exempts the journal's own links.
- **Cost:** About 4 MB more when unpacked. A new link from a page to a source file fails CI until the archive includes that file.
