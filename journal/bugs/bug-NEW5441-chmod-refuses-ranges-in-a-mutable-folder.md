# NEW5441. After `chmod` or `ln` in a mutable folder, a running query gets 412 for unchanged bytes

Status: open

It is the rest of [NEW5241](bug-NEW5241-chmod-refuses-a-querys-ranges.md), left by the model that fixed that. It also holds for an immutable folder that is not on ext4, XFS, Btrfs or F2FS.

**Cause.** A write whose modification time is set back, as by `cp -p` over the file, leaves the same trace as a `chmod`: a new change time. The relay cannot tell them apart, and refusing is the safe side.

**Left to try.** Hash each file at a query's first read, as is done for several copies. That reads a whole file for the sake of one range.

**Test.** `OneVersionTest.aNewModeOrLinkMakesNoNewVersionInAMutableFolder` is expected to fail.
