# `resume` on another host leaves the set unmarked

**Found by** an independent model-run test of backup, restore and upgrade.

**Symptom.** The outdated set then restored silently, and 40 of 200 new subscribers got port blocks that others
held.

**Cause.** `resume` took any directory at the saved path for the saved one.

**Fix.** A pause lists each directory by an ID: a random number in it, combined with that file's inode so that a
copy differs. `resume` tells the controller which ones it has marked, and the pause ends when none is left. That
also covers saves on two hosts, and a save that starts during `resume`. A file with the pause's revision was
rejected, because a failed save on another host can leave the same revision.

**Test.** `SavedStateTest.ResumeTakesNoCopyForTheDirectoryOfTheSave`.

**Cost.** Three messages changed. With a shared file system whose inode numbers differ between hosts, `resume` on
another host needs `--state-dir`.
