# EN3. A folder inside a restricted folder lost the restriction

Status: fixed

A tester that was a model found it on real processes. A partition was declared as a folder with no `allowedSites`, and its rows reached a site that its table's folder forbade.

**Cause.** Only the innermost folder's rules counted.

**Fix.** Each folder knows the one around it, and `Residency` takes the rules of all. Scans, routes, writes and moves all ask that.

A relay applies the rules of the folders that are exposed at its own site. The same path at another site is another folder, so an inner folder that stands alone at a site needs its own `allowed_sites` there.

**Test.** `FoldersTest.aFolderHasTheRulesOfThoseAroundItToo`, and three more cases of its writes.
