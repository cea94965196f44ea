# A scan of a copy that lags lost rows

Status: fixed

A tester that was a model found it on 00a83f6. With a file still being copied to sin, or missing there under `ignoreMissingFiles`, a scan at sin succeeded with
rows missing.

**Cause.** The driver had listed each file with its length, and no task checked that it read those.

**Fix.** A task that reads another site's copy, or through a relay, first compares each file's length with the listing, and fails if it differs or the file is
missing.

**Test.** `RelayScanTest.aCopyThatLagsFailsTheScan`.

**Rerun.** The tester's script holds.

**Cost.** One look at each file, and such a scan's code is generated apart from the steps above it. We did not time it.

A copy with other bytes under the same name and length is not noticed, unless its `.crc` file differs. Times cannot tell, since a plain `cp` changes them. Spark
gives each write's files new names.
