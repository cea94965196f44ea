# PU14. With no locale, `usage` booked all to "no label"

Status: fixed

**Found by.** A tester, which is a model.

**How it showed.** `--by label:kostenträger` under cron gave one row with no label, and exit status 0.

**Cause.** The JVM decodes arguments as ASCII when there is no locale.

**Fix.** Every command reads an argument that the locale garbled from its bytes, as UTF-8, and refuses one that is not. The command of `run` is still handed on as bytes. `usage` also says when no query has the label.

**Test.** `RawArgumentsTest` and `ReplayAgreesIT.aLabelIsFoundWithNoLocale`.
