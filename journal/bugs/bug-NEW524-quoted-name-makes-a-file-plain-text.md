# NEW524. One quoted name changed how a whole TSV was imported, with no notice

Status: fixed

Found by a tester that was a model. One cell such as `"hive"."sales"."orders"` made the import take every quote in the file as text. So the tenant `"a"` kept its quotes, beside the tenant `a`.

**Cause.** One stray quote settled the dialect, even where other cells spoke against it.

**Fix.** A file that uses quotes in both ways is refused, with both lines and the cure. `DialectsTest.aFileThatUsesQuotesBothToEncloseAndAsTextIsRefused` failed before.
