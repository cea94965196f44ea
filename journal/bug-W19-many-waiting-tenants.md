# W19. With 10,000 waiting tenants, a freed site stays four fifths idle

Status: open

50,000 queries of 10,000 tenants wait for a site, which is freed. 165 are admitted a second, against 720 with 20 tenants, and the site stays a fifth full. That is one run of 0.3.0, on a busy machine.

**Found by** a tester that was a model, on real processes.

**Cause.** `RankedQueue.first` scans all the tenants.

**Right.** The site fills about as fast as with few tenants. No fix was tried.

**Expected failure.** `testing/bugs/run --scripts W19`. That script has not yet been seen to show it in its present form.
