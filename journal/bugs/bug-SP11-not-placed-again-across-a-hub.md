# Spark did not place a query again across a hub

Status: fixed

A tester that was a model found it on 00a83f6. After a site was lost, the query got `never_fits`, though another site had a copy.

**Cause.** To keep routes off the lost site, the extension allowed only Spark's own sites, which left out a hub that has only a relay.

**Fix.** It allows all the topology's sites but the lost ones.

**Test.** `Hub`, in `testing/spark/run leases`.

**Rerun.** `spark_hub_site.py` holds.
