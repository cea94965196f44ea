# PU11. `usage` garbled Persian, Sinhala and emoji in names

Status: fixed

**Found by.** A tester, which is a model.

**How it showed.** U+200C and U+200D became U+FFFD.

**Cause.** Every format character was replaced.

**Fix.** The two joiners are kept.

**Test.** `UsageTextTest.joinersAreKeptAndOtherHiddenCharactersAreNot`.
