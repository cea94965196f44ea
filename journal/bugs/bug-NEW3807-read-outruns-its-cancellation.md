# NEW3807. A relay's whole read ends before it learns of a cancellation

Status: not a bug

`RelayIT` cancelled a query, and expected its read of 200 MB to fail. On an idle machine the read succeeded.

A relay asks about a lease once a second, as the manual says. In one run, spare carried all 200 MB in 0.81 s. In another, with a slower reader, the read failed after 0.97 s.

**The test** now reads at a pace that would take four seconds. A model that did not write it judged the old test wrong, and the new one as strict. It asked for a bound of 3 s too. A second model refused the 30 s that I put at first, so it is now 3.
