# NEW98. A replaced host's certificate was not revoked if only its file had been deleted

Status: fixed

Found by a tester that was a model, on real processes. It is the rest of [NEW74](bug-NEW74-deleted-driver-or-host-not-revoked.md).

**Cause.** A seat counted as vanished only if both its files were gone, and otherwise was revoked only by a certificate that was still there.

**Fix.** A removed seat with no certificate in the kit is revoked by its name and the time.

**Test.** `KitTest.soIsThatOfAReplacedHostWhichWasDeletedWithoutItsKey`.
