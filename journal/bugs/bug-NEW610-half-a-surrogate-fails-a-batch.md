# NEW610. Half a surrogate pair in one label's name gets a whole batch a 400

Status: open

Found by a tester that was a model. Each op should stand alone, as it does when the same text is in a label's value. Nothing is recorded or lost.

**Cause.** `JsonList.split` skips values, but Jackson decodes every field's name. Giving it characters in place of bytes does not help: that parser checks the pairs too.

**Expected failure.** `BatchSplittingTest`.
