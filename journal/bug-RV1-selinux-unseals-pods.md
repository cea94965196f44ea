# RV1. With SELinux, each new pod loses its folder's seal

Status: open

On Kubernetes with SELinux, most of a cell's pods are made anew at once, as after a power failure. The disks are whole, yet the cell should wait for `replica override`. A roll of one pod at a time would hide it.

**Found by** a model's reading of the journal, the manual and parts of the code.

**Cause.** The manifests set no `seLinuxOptions.level`, so the runtime relabels the volume for each pod. That changes every change time, which `Seal` takes for a copy, as in [KN35](bug-KN35-chmod-stops-a-cell.md).

**Right.** The cell serves. A fixed level may do it, if an equal label leaves the change time alone. No fix was tried.

**Expected failure.** `testing/bugs/run --scripts RV1` shows it. It only reads the manifests. Nothing was run under SELinux.
