# RC5. Mistakes in a saved topology were all blamed on `version`

Status: fixed

Found by a tester that was a model, on real processes. An operator who obeyed the error turned off the guard against undoing another's change.

**Cause.** When a value cannot be built, the first field that is no property is blamed, since it may be misspelt. `version` is an ignored field.

**Fix.** Ignored fields of any type are not blamed.

**Test.** `TopologyTest.aMistakeInASavedTopologyIsNotBlamedOnItsVersion`.
