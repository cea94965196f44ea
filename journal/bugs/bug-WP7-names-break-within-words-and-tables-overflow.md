# WP7. Names break within words, and tables overflow a phone

Status: open

**Found by** a model tester, in a browser, on 0.6.0.

**Steps.** View it at 1,280 px, and at 320 px.

**Got.** Names break within words. At 320 px, two tables pass their card's edge.

**Expected.** Whole names, within the card.
