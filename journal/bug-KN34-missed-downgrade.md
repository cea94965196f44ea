# KN34. A replica that missed a downgrade does not count the older process

Status: open

One replica is downgraded while another is down, with no third of the newer release to tell it. The one that returns does not count the older process until that restarts.

**Found by** a model's reading of the journal, the manual and parts of the code.

**Cause.** To `Roster`, a process of a release that does not number its starts looks like one that was replaced. It is the rest of [NEW56](bug-NEW56-downgrade-breaks-the-seal.md).

**Right.** The cell serves. No fix was tried.

**No expected failure.** It needs a mixed cell with such a release. That was not tried.
