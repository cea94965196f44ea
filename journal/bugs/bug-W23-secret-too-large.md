# W23. At 100 sites, every Secret was too large for Kubernetes

Status: fixed

A tester that was a model found it. With 100 fully linked sites each had 1.25 MB, and Kubernetes takes 1 MiB.

**Cause.** Each node's file has the whole founding topology, laid out for reading.

**Fix.** `render` drops the layout, and refuses a Secret that is still too large. Compression was set aside, since a running node must be able to read each new version of its file.

**Test.** `testing/kubernetes` checks that the files keep their meaning, and the refusal.
