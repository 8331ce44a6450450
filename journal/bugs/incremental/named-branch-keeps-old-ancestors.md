# A job kept its ancestors after it named a base on another branch

**Found by** a model, in a test. A run had steps 10, 20, and 30 with the base 10. A job committed 50 with the base 20, then 40 with
the base 30, and repeated 30. That continued from 20.

**Cause.** A named base removed only the newer entries from the job's set of ancestors.

**Fix.** An entry below the restart base counts only if the search of the stored parents reaches it.

**Cost.** Such a step must name its base.

**Test.** The case `named_branch_keeps_old_ancestors`.
