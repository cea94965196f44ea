# PU9. `what-if --resource` took a misspelt name in silence

Status: fixed

**Found by.** A tester, which is a model.

**How it showed.** `a/memory=1000` for `memory_gb` showed no gain.

**Cause.** Any name was added to the site.

**Fix.** A name that no site has is refused.

**Test.** `ReplayAgreesIT.whatIfRefusesAResourceThatNoSiteHas`.
