# NEW3302. After a site moves to another cell, admission forgets the work that runs there on spare

Status: fixed

A rigid job ran on 70 of a site's 100 cores. Ten seconds after `cell move` of that site, a second job of 70 cores was admitted at once, got speed 0, and never started. With no move it is `no_capacity`. Nothing is overbooked. Found by a tester that was a model, on real processes.

**Cause.** By reading: `SpareDemand` keeps each wish under the resource's index at admission, and a move gives the site a new index.

**Fix.** The wishes of this cell and of the others follow the index's successor at each move.

**Test.** `MovedSpareTest`.
