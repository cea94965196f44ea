# NEW5262. The upgrade from level 5 is thinly tested

Status: open

Rank 3. **Found by** a model's reading.

- Random simulations found old clusters at level 3 or 4, and never at 5. `FeatureLevel.LAST_RELEASE` is still 4, so `OldNodesCanRead` does not check what a node of 0.6.0 can read. Only `testing/upgrade/check 372f7f3c` and a few scripted tests run the two releases' rules together.
- The stored cluster of 0.6.0 has no sealed segment and no archive. So `StoredClustersIT` opens neither, and its wait for segments proves less there.
