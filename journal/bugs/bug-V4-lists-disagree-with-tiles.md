# The page's lists disagreed with its tiles

Status: fixed

The tile said 8 waiting and the list none, ended queries stayed as running, and a dead site was not named.

**Found by** a tester that was a model.

**Cause.** The tile counted every undecided query, and a list with the focus was frozen.

**Fix.** Both mean the waiting room. A held list marks what has ended, and names what is down. [Figures that show their doubt](../figures.md) has the options.

**Test.** `page.test.js`, in Chromium.
