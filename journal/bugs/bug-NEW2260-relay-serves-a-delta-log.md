# NEW2260. A relay served a Delta log that holds a restricted partition's values

Status: fixed

A developer that was a model found it while fixing [KN4](bug-KN4-stored-statistics-leak.md), of which it is the rest. A test on real relays showed it.

**Cause.** The log lies in the table's open folder, and has each file's least and greatest values.

**Fix.** A file in `_delta_log` is under the rules of every exposed folder inside its table's folder.

**Cost.** A relay cannot tell whether a log has statistics, so it refuses one without them too.

**Test.** `ExposedFoldersTest`, in the rows for `_delta_log`.
