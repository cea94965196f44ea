# W19. With 10,000 waiting tenants, a freed site stays four fifths idle

Status: fixed

50,000 queries of 10,000 tenants wait for a site, which is freed. 165 are admitted a second, against 720 with 20 tenants, and the site stays a fifth full. That is one run of 0.3.0, on a busy machine.

**Found by** a tester that was a model, on real processes.

**Cause.** `RankedQueue.first` scans all the tenants.

**Fix.** The tenants' first queries play a tournament. An offer grows in a straight line with the rounds, so each match knows when its loser could catch up. It is played again only then, or when a tenant below it changes. The order is the same as before.

**What lost.** A shortlist of the best tenants, renewed now and then, is simpler, but would pass over a tenant whose running work has just ended.

**Test.** `RankedQueueTest` holds the order against a full scan in random runs, and counts the offers that a turn weighs among 10,000 tenants.

**Since then.** [One line](../one-line.md) has replaced the tournament with a sorted map. Its `RankedQueueTest` checks the same two things.
