# Rewritten stripes stayed narrow

**Found by** a model, in a test.

**Symptom.** Stripes that were rebuilt during an outage, or merged before an extension, kept up to 3 stored bytes per byte.

**Cause.** A rewrite that was full at the width of its time was exempt from all later ones.

**Fix.** The exemption is evaluated at the current width. Archiving keeps the earlier rule, because logged steps replay through it.

**Rejected.** Removing the exemption: stripes at a plan's limit of parts would be rewritten for ever.

**Limit.** An array's stripe with at least half of the new width needed [a further fix](rebuilt-arrays-stay-narrow.md).

**Tests.** The cases `rebuilt_stripes_stay_narrow` and `merged_stripes_stay_narrow_after_extension`.
