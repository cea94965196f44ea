# NEW2386. `trino-rules` replaced files without their owner and mode

Status: fixed

**Found by** a developer that was a model, by reading.

**Cause.** It renamed a draft of its own over each file, so a coordinator could lose the right to read its rules.

**Fix.** It uses `DraftFile`, which keeps both.

**Test.** `TrinoRulesIT.rulesThatAreWrittenAgainKeepTheirMode`.
