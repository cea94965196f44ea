# A link that `topology apply` added was probed around itself

Status: fixed

Found by a tester that was a model, on real processes in three network namespaces. Five of five transfers were admitted on a new link whose cable was down. It is the rest of [Q11](bug-Q11-unsafe-defaults.md).

**Cause.** `configure` asked for `over_link` addresses only for the links of that day. Between other sites it wrote the ordinary address as `mesh_over_link`.

**Fix.** It writes that field only if the address proves the link. A later link is unreachable until it has addresses of its own.

**Test.** `KitTest.aLinkThatIsAddedLaterIsNotProbedAtAnAddressThatIsRoutedAroundIt`.

**Cost.** Files that 0.4.0 wrote still have the wrong addresses, so run `configure` again after the upgrade.
