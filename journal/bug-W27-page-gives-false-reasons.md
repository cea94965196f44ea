# W27. The web page gives false reasons, and loses the reader's place

Status: open

- A waiting query whose client has stopped asking is shown with "There is no room for it", beside an empty site.
- In an incident's "who was refused", a tenant that was refused only earlier has none "in the last day". There is no total, and 1,142 refusals take 57 clicks.
- On a phone, the answer to Find is below the screen. Rows are sorted anew under the keyboard's focus, and "Show all" loses it.

**Found by** a tester that was a model.

**Cause.** For the first, the page shows the query's last refusal, however old. The others were not traced.

**Right.** The page says that the client has stopped asking, names the span, counts by tenant, and keeps the reader's place. No fix was tried.

**Expected failure.** `PausingCallersTest.aWaiterWhoseCallerHasGoneIsNotSaidToLackRoomBesideAnEmptySite` reproduces it in virtual time. It covers only the first.
