# The report gave wrong monthly costs, and blamed links for a small site

Status: fixed

**Found by** a tester that was a model.

| what was seen | cause | fix |
| --- | --- | --- |
| A recommendation's monthly cost had the other sign in `what-if`. | Changes were tried on half of a day's 14,532 queries, and the page's script scaled their bills by itself. | Every change is replayed on the whole trace, as `what-if` replays it. `Bills` makes every figure, and the page only prints them. |
| $8,670 a month and "Nothing is needed", for a tenant with a monthly budget of $1,000. | A day's bill was multiplied by 30. `what-if` and `advise` did the same. | `Bills.overMonth` stops each tenant at its budget, and counts the unpaid share as refused. Such a budget is an obstacle, and gets a remedy. |
| With fra cut to 5 servers, the advice was two links and a wait, though the trial of 36 servers refused nothing. | Each obstacle was ranked by its smaller step: 14 servers left 0.189% refused, and so came after the links' larger steps. Five links out of fra took five shares of the blame, against the site's one. | An obstacle is ranked by its best trial, and the smaller step is shown below it. A rejection's links have one share between them. |

## Options

**Choose changes on slices, and replay only the winners whole.** The slices of that day refused another share of the value than the whole, and their
winners need not be the whole's. The winners and the five settings of `admission_usd` are also half of all the trials, so it would save little. Not built.
The price of the chosen way is time: a long trace is replayed up to 25 times, where it was replayed four times.

**Repeat the trace for 30 days, to see the budget run out.** That is exact, even for queries that have a free placement to fall back on, but costs thirty times as much for each trial. Not built.
The estimate errs towards more refusals, and the manual says so.

**Test.** `BillsTest`, `RemediesTest`, two cases in `TrueFiguresTest`, and `report.test.js` in Chromium.
