# WP3. Used guarantees hide the bottleneck in the page and status

Status: open

**Found by** a model tester, in a browser, on 0.6.0.

**Steps.** Use small guarantees in full at three sites, and overload a fourth.

**Got.** Fullest, and `status`, list only guarantees at 100% and price 0. The site that is 97% full, and causes most refusals, is missing.

**Expected.** The bottleneck comes first.
