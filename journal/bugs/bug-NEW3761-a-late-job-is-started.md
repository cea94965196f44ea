# A Job was started though its deadline could no longer be met

Status: fixed

Tollgate counts a deadline from when it is asked. That is late if an annotation was wrong, or no copy led. The controller held back only a Job whose deadline had already passed.
It now adds the Job's `duration-s` to its age, and gives such an admission back. `JobQueryTest` has the bound.
