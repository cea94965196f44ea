# NEW5420. A cell whose commits take seconds costs every lease

Status: fixed

Once a commit took over 3 s, a Java holder lost its lease, however long that was. For Python it took 1.8 s. The cell granted every renewal.

**Found by** a model that read the clients while it traced [FT1](bug-FT1-faults-starved-leader-fails-and-loses-healthy.md).

**Cause.** Each try asked its node for an answer within 1 or 2 s, and the retry went to the back of the same queue. The Java client also dropped a grant that came after a health check had made it leave the node.

**Fix.** One try may stay open for 10 s, and a late grant counts. See [the entry](../renewals-in-overload.md), which has the cost. Five cases of `SlowCellTest` and three of `test_leases.py` fail without it.

**A wrong guess.** For Python I first gave only the retry longer. A lease of 10 s then still ran out, since each renewal first wasted 1.8 s. The client now remembers that its last answer was slow.
