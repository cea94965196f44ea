# NEW103: a catalog's error named an option that the command lacks

Status: fixed

**Found by** a tester that was a model. On a catalog CSV with `1.500`, `advise` asked for `--decimal`, and then refused that option.

**Cause.** Five commands share the catalog's reader, and only `import` has the options that its errors named.

**Fix.** The error gives both readings in a form that leaves no doubt, and says that the option is `import`'s. So does the error about encodings.

**Test.** `RealLogsTest.aDoubtfulSizeHasARemedyThatNeedsNoOption`, which failed before the fix.
