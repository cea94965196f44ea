# RV1. With SELinux, each new pod lost its folder's seal

Status: fixed

On Kubernetes with SELinux, most of a cell's pods are made anew at once, as after a power failure. The disks are whole, yet the cell should wait for `replica override`. A roll of one pod at a time would hide it.

**Found by** a model's reading of the journal, the manual and parts of the code.

**Cause.** The manifests set no `seLinuxOptions.level`, so the runtime relabels the volume for each pod. That changes every change time, which `Seal` takes for a copy, as in [KN35](bug-KN35-chmod-stops-a-cell.md).

**Fix.** Replicas' pods have the fixed level `s0:c740,c741`. The runtimes relabel through `rchcon` of opencontainers/selinux, which by its source skips a file that has the label already, if the volume's root has it too.

**Test.** "a replica's new pod keeps the SELinux level of its volume", in `testing/kubernetes`. It reads the manifests. Nothing was run under SELinux.

**Cost.** A volume is relabelled once more, as the new manifests are rolled out. A namespace that prescribes its own level needs that one in the manifests.
