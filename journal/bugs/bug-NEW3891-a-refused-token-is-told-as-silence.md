# A refusal of the controller's token was told as something else

Status: fixed

With an unknown token, a Job's event said "Tollgate does not answer", with an exception's class name. With one tenant's token, it told the owners of other tenants' Jobs to change an ID that they never chose.

The event now says that the controller's token is refused, and what it needs. `testing/kubernetes/trial a_refused_token_costs_only_time` checks that for an unknown token.
