# A relay served a restricted folder through the one around it

Status: fixed

With `d` exposed at `data`, and `hr` at `data/hr` for one tenant and one site, anyone could read `d/hr/pay` from anywhere.

**Found by** a tester that was a model.

**Cause.** Only the rules of the folder that the request named were checked.

**Fix.** `ExposedFolders` finds the real file, and applies the rules of every exposed folder that holds it. Folders are compared by inode, so symbolic links and bind mounts count too. A hard link does not: a second tester read a restricted file through one in the open folder. It is like a copy that the operator has put there, and nothing on the disk says where its other names are. Refusing nested folders in the configuration was the other option. It would miss a link or mount made later.

**Test.** `ExposedFoldersTest`. By its steps, on a local cluster: 200 on the release, and 403 now.
