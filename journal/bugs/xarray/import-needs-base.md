# An import asked for a base

Found by a model, in a test.

**Symptom.** The export of step 2 could not be imported into its run with steps 1 to 3 if a variable was incremental.

**Cause.** The import inherited arrays like any attempt, but cannot name a base.

**Fix.** It writes every element, so it inherits no array. It keeps the history, so omitted variables continue or are refused
as before.

**Rejected.** An option for the base would not help if the shape has changed.

**Cost.** None.

**Tests.** Case `restore_of_incremental_export_refused`.
