# Local reshards stopped a shard in use, or left one listed

**Found by** model testers. A shrink stopped a shard to which a second command had just moved rows. A reshard that refused a shard's
missing directories left it in the cluster file, so `up` refused the whole cluster.

**Cause.** Nothing excluded a second command, and the file was changed before the directories were checked.

**Fix.** A local reshard holds a file lock from start to end, and takes a refused shard out of the file again.

**Test.** `StoreReshardTest`.

**Cost.** A second command exits with 1.
