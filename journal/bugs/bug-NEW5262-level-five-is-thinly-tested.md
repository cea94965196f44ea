# NEW5262. The upgrade from level 5 is thinly tested

Status: open

Rank 3. **Found by** a model's reading.

- Random simulations found old clusters at level 3 or 4, and never at 5. `FeatureLevel.LAST_RELEASE` is still 4, so `OldNodesCanRead` does not check what a node of 0.6.0 can read. Only `testing/upgrade/check 372f7f3c` and a few scripted tests run the two releases' rules together.
- The stored cluster of 0.6.0 has no sealed segment and no archive. So `StoredClustersIT` opens neither, and its wait for segments proves less there.
- For its leases under a budget of core-hours, that test asks only for 75 s at a renewal. It sets no ceiling, and does not check that their room is kept for the day that 0.6.0 promised.
