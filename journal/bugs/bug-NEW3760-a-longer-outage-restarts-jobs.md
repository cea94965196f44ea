# Raising the controller's `--outage` restarted running Jobs

Status: fixed

A leader suspends a Job once its lease has only a tenth of `--outage` left, beyond the pods' grace. It took that from its own setting, while the lease had been sized by the leader that asked for it.
So a copy with a far larger `--outage` suspended every running Job as it took over.

The Job's state now says which setting its lease was sized for. `testing/kubernetes/trial a_change_of_the_outage_restarts_nothing` fails without that.
