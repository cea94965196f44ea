# KN34. A replica that missed a downgrade did not count the older process

Status: fixed

One replica is downgraded while another is down, with no third of the newer release to tell it. The one that returns does not count the older process until that restarts.

**Found by** a model's reading of the journal, the manual and parts of the code.

**Cause.** To `Roster`, a process of a release that does not number its starts looks like one that was replaced. It is the rest of [NEW56](bug-NEW56-downgrade-breaks-the-seal.md).

**Fix.** It went with the support for such releases. The only downgrade is now to 0.4.0, which numbers its starts. Older ones [cannot run beside this release](../../docs/upgrades.md), which drops their messages and says so.

**Checked** on real processes. Two replicas of a cell of 0.4.0 were upgraded. One was stopped, the other was downgraded, and the first was started again. With the third killed, those two admitted a query.

**Test.** `AddressingTest.anUnaddressedMessageIsDroppedEvenBeforeTheLevelRises` checks the refusal. CI runs no downgrade.
