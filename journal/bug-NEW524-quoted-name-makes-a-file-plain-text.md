# NEW524. One quoted name changes how a whole TSV is imported, with no notice

Status: open

A tester that was a model saw it once, and it has no test yet. One cell such as `"hive"."sales"."orders"` makes the import take every quote in the file as text.
So the tenant `"a"` keeps its quotes, beside the tenant `a`. The manual describes this, but the import does not say that it happened.
