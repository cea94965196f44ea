# WP5. A query card omits late and replaced

Status: open

**Found by** a model tester, in a browser, on 0.6.0.

**Steps.** Look up a query 20 s after a deadline of 15 s. Look up a replaced one.

**Got.** The card does not say "late", though the list does. The other reads "completed".

**Expected.** Late; replaced.
