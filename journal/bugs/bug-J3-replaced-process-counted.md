# A replaced replica's old process was counted, and two leaders committed

Status: fixed

Found by a reading of the journal, and then shown on real processes by a tester that was a model. A peer that kept the old address, and could not reach it during the replacement, later made a majority with the old process.

**Cause.** A replica trusted whichever process it reached by dialling.

**Fix.** `Roster` numbers each start after all that the others know of. A starting replica counts only answers from replicas that have stored its number, and they pass the numbers on. No replica takes entries
or vote requests from an earlier process, or sends it any. The earlier process learns this from any poll, and says so in `/health`. A process takes a number only after it has heard enough replicas,
none of which dials another process, so an old machine that reboots displaces nobody who can be reached.

Requiring a successful callback from every peer would have been simpler, but keeps a replica out behind any one-way cut.

The last release has no numbers. One of its processes is given one if it is seen to start, so a downgrade works, and a folder that it has run on forgets its roster. A peer that itself runs that release
still has the old gap. This part is tested, and not model-checked.

**Test.** `TwinTest.theOldProcessMakesNoMajorityWithAPeerThatStillDialsIt`.

**Rerun.** It holds, once.

**Cost.** A restart takes one more round of polls and one small sync at each replica: about half a second. If an old machine starts while the right process is cut off from every other, the right one must be restarted.
