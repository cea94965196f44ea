# FL7. CI's summary hid why a test had failed

Status: fixed

Found by a model, reading the output of failed runs. Four of five causes had to be guessed.

**Cause.** The summary kept eight matching lines of 200 characters, and the checks printed their causes last, or in words that it did not match.

**Fix.** `.ci/causes` prints each line that names a failure with the message after it. A failed load's report begins with its worst fault. The crash points put the failed point and its fault in the assertion.

**Test.** `.ci/causes-test` plants each kind of failure in a long log.
