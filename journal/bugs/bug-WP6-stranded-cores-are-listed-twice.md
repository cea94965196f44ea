# WP6. Stranded cores are listed twice

Status: open

**Found by** a model tester, in a browser, on 0.6.0.

**Steps.** Cut off a region that has borrowed.

**Got.** The same 56.4 cores are listed as `fra` and as `shared:fra`. One lease is back "in 6 min" there, and in "up to 7 min" in the banner.

**Expected.** Each amount once, with one time.
