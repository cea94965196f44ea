# NEW3100. `what-if` refused `--weight` or `--max-running` as its only edit

Status: fixed

Found by a model, by reading. No release had these options.

**Cause.** The check for "Nothing is changed" lists the options, and lacked both.

**Fix.** It lists them.

**Test.** `TrueFiguresTest.aLimitOnRunningQueriesOrAWeightIsAnEditByItself`.
