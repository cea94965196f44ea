# WP2. A department shows no queries, cores or bill

Status: open

**Found by** a model tester, in a browser, on 0.6.0.

**Steps.** Run queries as two teams of a department.

**Got.** The department's row has 0 running, 0 cores, 0 refused and $0.00, beside "240 cores of 300". Its link, and `queries running --tenant`, list nothing.

**Expected.** Its teams' totals and queries.
