# FL8. The crash points' checker took an unsealed restore for a sealed one

Status: fixed

Found by a model, which ran all the points of a restore.

**Cause.** A restored folder's seal is written before its mark is removed, and holds only afterwards. The checker counted it from the write.

**Fix.** It counts from the sync of the folder that follows the removal.

**Test.** That point is now in every sample of `CrashPointsTest`.
