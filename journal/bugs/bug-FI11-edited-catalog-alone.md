# FI11. `what-if --edited-catalog` alone billed the existing copies to the edit

Status: fixed

**Found by.** A tester, which is a model.

**How it showed.** Deleting a copy of $100 a day was said to cost $100 a day more.

**Cause.** With no `--catalog`, the estate as it is had no upkeep and no feeds. A trace does not say which copies exist.

**Fix.** The command asks for `--catalog`.

**Test.** `TrueFiguresTest.anEditedCatalogIsNotComparedWithNone`.
