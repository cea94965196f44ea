# NEW3524. A query cannot shrink its share of a resource that no site lists any more

Status: fixed

It was found by a tester that was a model, on real processes. The manual says that a shrink is admitted however sites have changed, and lists all that can refuse one.

**To repeat it.**

1. Give the sites `resources: {nvme: 10}`, and admit a query with 1 core and 9.5 `nvme`.
2. Remove `nvme` from every site. The query keeps its 9.5.
3. Replace it with a query of 0.5 cores and 4 `nvme` at the same site.

The answer is 400: "names the resource 'nvme', which no site has". If any other site still lists `nvme`, the same replacement is admitted. The old query stays held either way.

**Causes.** `Estate.checkResources` and the planner knew only the present topology's names. And at a site that reports its workers, the healthy share of a stock that it no longer lists was 0.
That refused the shrink even while another site listed the name.

**Fix.** The planner knows every name that a site has had, and a replacement may use those. One that is no shrink gets `never_fits`, and any other query still gets 400.
A stock that is no longer listed is not cut down with the workers. `NamedResourcesTest` checks all of it.
