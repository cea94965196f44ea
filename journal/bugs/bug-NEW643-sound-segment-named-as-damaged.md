# `archive_damaged` went on naming a segment that was sound again

Status: fixed

Found by a tester that was a model, before any release. The first finding stayed until a whole check passed, so it hid a second missing segment.

**Fix.** What each check finds replaces the last finding.

**Test.** `ArchiveTest.theLeaderUploadsALostSegmentThatItStillHasAndNamesOnlyWhatIsStillMissing`.
