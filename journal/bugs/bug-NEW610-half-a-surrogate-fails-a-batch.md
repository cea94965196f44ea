# NEW610. Half a surrogate pair in one label's name got a whole batch a 400

Status: fixed

Found by a tester that was a model. Each op should stand alone, as it did when the same text was in a label's value. Nothing was recorded or lost.

**Cause.** `JsonList.split` skips values, but Jackson decodes every field's name.

**Fix.** The splitter reads a copy in which such escapes are masked, and cuts the entries from the original. Giving Jackson characters in place of bytes did not help: that parser checks the pairs too.

**Test.** `UserInputTest.noEscapeInOneEntrysFieldNameFailsTheList`, and `ApiTest.inABatchEachOpStandsAloneAndAnIdKeepsItsOrder`.
