# W27. The web page gives false reasons, and loses the reader's place

Status: fixed

- A waiting query whose client has stopped asking is shown with "There is no room for it", beside an empty site.
- In an incident's "who was refused", a tenant that was refused only earlier has none "in the last day". There is no total, and 1,142 refusals take 57 clicks.
- On a phone, the answer to Find is below the screen. Rows are sorted anew under the keyboard's focus, and "Show all" loses it.

**Found by** a tester that was a model.

**Cause.** The list gave a query's last refusal, however old. The empty list's sentence ignored its span. The tenants were sorted at each redraw, which reuses the focused element for another row.

**Fix.** A query that is passed over is listed as `not_asked`. An incident's list names its span, and has a total and a count for each tenant. The tenants keep their order while they have the focus,
"Show all" hands the focus to the next row, and Find scrolls to its answer.

**Test.** `PausingCallersTest.aWaiterWhoseCallerHasGoneIsNotSaidToLackRoomBesideAnEmptySite`, and the three tests of `page.test.js` that use `madeUpDay`.
